"""An edit can be repeated, and an outdated export cannot undo one."""
from harness import wait_until
from mock_cluster import remove_export_marker
from test_recovery import restore_until_stale

NEW_VM = ["vm", "add", "new", "--network", "pair", "--host", "h3", "--mac", "060000000001"]


def write_export(cluster, name):
    """Returns the path of an export to which a network was added."""
    path = cluster.directory / f"{name}.toml"
    path.write_text(cluster.run_ctl("export") + f'[[network]]\nname = "{name}"\nvni = 9\n')
    return path


def test_every_edit_can_be_repeated_without_effect(cluster):
    for command in [
            "host add h9 --address 192.0.2.9 --unmanaged", "network add n --vni 9",
            "network set n --rule deny:1:any --default deny",
            "network set n --omit-tags-to-fit true", " ".join(NEW_VM),
            "vm set-tags new 7", "vm move new h4 --cold", "vm remove new", "network remove n",
            "host remove h9", "evict h4"]:
        first, repeat = [cluster.read_json(*command.split(), "--wait") for _ in range(2)]
        assert first["is_changed"] and not repeat["is_changed"], command


def test_repeated_addition_waits_for_its_hosts_and_must_have_the_same_settings(cluster):
    cluster.hosts["h4"].stop()
    cluster.hosts["h3"].update(applies=False)
    cluster.run_ctl(*NEW_VM)
    assert "h3 (" in cluster.run_ctl(*NEW_VM, "--wait", "--timeout", 1, status=4)
    cluster.hosts["h3"].update(applies=True)
    cluster.run_ctl(*NEW_VM, "--wait")
    assert "with other settings" in cluster.run_ctl(*NEW_VM, "--tags", 7, status=3)


def test_rules_are_edited_without_a_file(cluster):
    cluster.run_ctl("network", "set", "pair", "--rule", "deny:1:2", "--wait")
    cluster.run_ctl("network", "set", "pair", "--default", "deny", "--wait")
    network = cluster.hosts["h1"].networks[2]
    assert network.default_deny and [rule.source_tag for rule in network.rules] == [1]
    cluster.run_ctl("network", "set", "pair", "--rule", "none", "--wait")
    assert not cluster.hosts["h1"].networks[2].rules


def test_outdated_export_is_refused_with_the_later_edits_unless_its_marker_is_deleted(cluster):
    path = write_export(cluster, "edited")
    cluster.run_ctl(*NEW_VM)
    for options in ([], ["--dry-run"]):
        assert "added 1 VM (new)" in cluster.run_ctl("apply", path, *options, status=3)
    path.write_text(remove_export_marker(path.read_text()))
    assert "removed 1 VM (new)" in cluster.run_ctl("apply", path)


def test_steps_of_a_move_do_not_outdate_an_export_and_its_apply_can_be_repeated(cluster):
    cluster.run_ctl("vm", "move", "p1", "h3", "--wait")
    path = write_export(cluster, "edited")
    cluster.hosts["h3"].report_move("p1", "retired")
    wait_until(lambda: not cluster.get_status()["moving_vms"])
    assert "added 1 network" in cluster.run_ctl("apply", path)
    assert "no change" in cluster.run_ctl("apply", path)


def test_export_from_a_lost_history_is_outdated_only_by_edits_after_the_recovery(cluster):
    cluster.save_backup()
    for controller in cluster.controllers:
        controller.kill()
        controller.start()
        cluster.run_ctl("vm", "set-tags", "v1", controller.process.pid, "--wait",
                        controllers=[controller])
    path = write_export(cluster, "edited")
    restore_until_stale(cluster)
    recovery_path = cluster.directory / "recovery.toml"
    recovery_path.write_text(path.read_text().split('[[network]]\nname = "edited"')[0])
    cluster.run_ctl("apply", recovery_path, "--wait")
    cluster.run_ctl("apply", path, "--wait")
    assert "added 1 network" in cluster.run_ctl("apply", recovery_path, status=3)
