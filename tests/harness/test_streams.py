"""The streams report the faults that they are there to find."""

from harness import FrameStream, LinuxGuest, TapGuest, TcpStream, wait_until


def test_streams_are_clean_across_a_take_over(fleet):
    first, second = fleet.create_hosts(2)
    client, server, tap = LinuxGuest(first), LinuxGuest(second), TapGuest(second)
    fleet.apply_inventory()
    streams = [TcpStream(client, server), FrameStream(client, tap), FrameStream(tap, client)]
    for host in fleet.hosts:
        host.take_over()
        for stream in streams:
            stream.wait_for_progress()
    for stream in streams:
        report = stream.finish_stream()
        assert report.is_clean, report


def test_frame_stream_reports_losses_and_duplicates(fleet):
    first, second = fleet.create_hosts(2)
    sender, receiver = LinuxGuest(first), TapGuest(second)
    stream = FrameStream(sender, receiver)
    stream.wait_for_progress()
    fleet.underlay.add_fault("udp dport 4789")
    count = stream.sent_count
    wait_until(lambda: stream.sent_count > count + 2, "frames are sent into the fault")
    fleet.underlay.remove_faults()
    fleet.underlay.run_command(
        "nft",
        "add table ip copies; add chain ip copies forward { type filter hook forward priority 0; };"
        f"add rule ip copies forward udp dport 4789 dup to {second.address}",
    )
    stream.wait_for_progress()
    report = stream.finish_stream(timeout_s=0)
    assert count + 1 in report.lost and report.duplicated and not report.is_clean, report


def test_tcp_stream_survives_a_migration_and_reports_a_reset(fleet):
    first, second, third = fleet.create_hosts(3)
    client, server = LinuxGuest(first), LinuxGuest(second)
    stream = TcpStream(client, server)
    server.migrate_guest(third)
    stream.wait_for_progress()
    server.run_command(
        "nft",
        "add table ip resets; add chain ip resets input { type filter hook input priority 0; };"
        "add rule ip resets input meta l4proto tcp reject with tcp reset",
    )
    wait_until(lambda: stream.errors, "the sender gets the reset")
    assert not stream.finish_stream().is_clean
