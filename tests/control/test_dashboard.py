"""The dashboard in headless Chromium. OVERLAY_SCREENSHOTS names a directory for PNG files."""
import os
import re
import shutil

import pytest
from harness import wait_until
from large_fleet import MockFleet, make_large_inventory
from schema import operator_api_pb2 as api
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.common.keys import Keys
from test_edit_batch import make_changes_at_once

# The matrix's colors as (red, green, blue).
VXLAN, GENEVE, FALLBACK = (0xAA, 0xB4, 0xBE), (0x18, 0x64, 0xAB), (0xF2, 0x91, 0x00)
UNREACHABLE = (0xC2, 0x12, 0x3C)
# The matrix's cells begin this many pixels into the canvas: with and without the hosts' names.
HOST_MARGIN, RACK_MARGIN = 112, 54


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        set_viewport(driver, 1366, 768)
        yield driver


def set_viewport(browser, width, height):
    browser.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", {
        "width": width, "height": height, "deviceScaleFactor": 1, "mobile": False})


def save_screenshot(browser, name):
    if directory := os.environ.get("OVERLAY_SCREENSHOTS"):
        browser.save_screenshot(f"{directory}/{name}.png")


def get_bounds(browser, selector):
    return browser.execute_script(
        "return document.querySelector(arguments[0]).getBoundingClientRect().toJSON()", selector)


def open_dashboard(browser, cluster):
    browser.get(f"http://admin:{cluster.get_dashboard_token()}@"
                f"{cluster.controllers[0].http_endpoint}/")


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def get_cell_position(browser, row, column, host_count):
    """In the canvas."""
    bounds = get_bounds(browser, "#matrix")
    margin = HOST_MARGIN if host_count <= 20 else RACK_MARGIN
    return [int(margin + (bounds[side] - margin) * (index + 0.5) / host_count)
            for side, index in [("width", column), ("height", row)]]


def get_cell_color(browser, *cell):
    return tuple(browser.execute_script("""
        const pixel = new OffscreenCanvas(1, 1).getContext('2d');
        pixel.drawImage(document.getElementById('matrix'), -arguments[0], -arguments[1]);
        return [...pixel.getImageData(0, 0, 1, 1).data];
        """, *get_cell_position(browser, *cell))[:3])


def move_to_cell(browser, *cell):
    bounds = get_bounds(browser, "#matrix")
    left, top = get_cell_position(browser, *cell)
    actions = webdriver.ActionChains(browser)
    actions.w3c_actions.pointer_action.move_to_location(bounds["left"] + left, bounds["top"] + top)
    return actions


def press_keys(browser, *keys):
    webdriver.ActionChains(browser).send_keys(*keys).perform()


def test_small_fleet_shows_problems_and_keeps_host_text_as_text(cluster, browser):
    markup = "<img src=x onerror=alert(1)>"
    cluster.hosts["h3"].status.error = markup
    cluster.hosts["h3"].update(confirms=False)
    cluster.run_ctl("vm", "set-tags", "p1", *range(15))
    cluster.run_ctl("stage", "switched", "--all", "--accept-mtu-reduction")
    cluster.hosts["h2"].send_telemetry(peers=[
        {"address": cluster.hosts["h4"].address, "active_formats": 2, "min_path_mtu": 1500}])
    open_dashboard(browser, cluster)
    wait_until(lambda: "h2 → h4 the path carries only 1500" in get_text(browser, "mtu-problems"))
    wait_until(lambda: "switched 3" in get_text(browser, "stages"))
    assert "lowers p1 from 1500 to 1486" in get_text(browser, "mtu-problems")
    assert markup in get_text(browser, "blockers")
    assert browser.find_elements(By.TAG_NAME, "img") == []
    assert "admin: target switched for 4 hosts" in get_text(browser, "events")
    assert get_cell_color(browser, 1, 3, 4) == GENEVE != get_cell_color(browser, 3, 1, 4)
    move_to_cell(browser, 1, 3, 4).perform()
    assert get_text(browser, "cell") == "r1/h2 (switched) → r2/h4 (switched): Geneve"
    assert "assign" not in get_text(browser, "events")
    assert re.match(r"\d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC ", get_text(browser, "events"))
    assert re.fullmatch(r"Last update .* UTC", get_text(browser, "updated"))
    save_screenshot(browser, "small")

    # The text under a resting pointer follows the data.
    cluster.hosts["h2"].send_telemetry(
        peers=[{"address": cluster.hosts["h4"].address, "is_unreachable": True}])
    wait_until(lambda: "losing frames 1" in get_text(browser, "formats"))
    assert get_cell_color(browser, 1, 3, 4) == UNREACHABLE
    assert get_text(browser, "cell").endswith("r2/h4 (switched): losing frames")
    assert "carries only" not in get_text(browser, "mtu-problems")
    assert "h2 (r1) → h4 (r2) losing frames" in get_text(browser, "pairs")
    assert "lose every frame: 1" in get_text(browser, "warnings")
    assert browser.get_log("browser") == []
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => new URL(entry.name).host)")
    assert set(resources) == {cluster.controllers[0].http_endpoint}

    cluster.controllers[0].kill()
    wait_until(lambda: "out of date" in get_text(browser, "warnings"))


def test_rollback_shows_what_is_unconfirmed_and_no_old_outcome(cluster, browser):
    cluster.run_ctl("rollout", "start", "--bake", "0s", "--wait")
    open_dashboard(browser, cluster)
    wait_until(lambda: "Rollout to switched completed" in get_text(browser, "rollout"))
    cluster.hosts["h4"].update(confirms=False)
    cluster.run_ctl("rollback", "legacy")
    wait_until(lambda: "legacy 3" in get_text(browser, "stages"))
    cluster.hosts["h4"].stop()
    assert "unconfirmed 1" in get_text(browser, "stages")
    assert "stage legacy to switched" in get_text(browser, "summary")
    assert get_text(browser, "rollout") == ""
    wait_until(lambda: "h4 is down" in get_text(browser, "problems"))

    cluster.run_ctl("rollout", "start", "--skip-preflight", "--max-lost-hosts", 1)
    cluster.run_ctl("rollout", "abort")
    wait_until(lambda: "Rollout aborted" in get_text(browser, "warnings"))
    cluster.hosts["h4"].start().update(confirms=True)
    wait_until(lambda: get_text(browser, "warnings") == "")
    assert "aborted by admin" in get_text(browser, "rollout")


def test_empty_lists_say_what_is_unknown(cluster, browser):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    open_dashboard(browser, cluster)
    wait_until(lambda: get_text(browser, "problems") == "None")
    for name in ["pair", "host"]:
        browser.find_element(By.ID, f"{name}-search").send_keys("no-such-host")
        wait_until(lambda: get_text(browser, f"{name}s").endswith("No match"))

    cluster.hosts["h1"].blocked_formats = {cluster.hosts["h2"].address: 1}
    cluster.run_ctl("stage", "expanded", "--all")
    wait_until(lambda: "VXLAN (UDP port 4789) is blocked from h1" in get_text(browser, "problems"))

    for member in cluster.members:
        member.kill()
    wait_until(lambda: get_text(browser, "events") == "Unknown while etcd is unavailable",
               timeout_s=60)


def test_changed_token_is_reported_as_a_refusal(cluster, browser):
    open_dashboard(browser, cluster)
    wait_until(lambda: "4 of 4 hosts" in get_text(browser, "summary"))
    cluster.controllers[0].kill()
    (cluster.credentials / "controller/dashboard.token").write_text("another-token-of-24-bytes")
    cluster.controllers[0].start()
    wait_until(lambda: "refuses the password" in get_text(browser, "warnings"))


def test_keyboard_reaches_the_matrix_and_the_host_table(cluster, browser):
    open_dashboard(browser, cluster)
    wait_until(lambda: "h4 r2 192.0.2.4 connected legacy" in get_text(browser, "hosts"))
    press_keys(browser, Keys.TAB, Keys.DOWN, Keys.DOWN, Keys.RIGHT, Keys.RIGHT)
    assert get_text(browser, "cell") == "r1/h2 (legacy) → r2/h3 (legacy): no traffic"
    press_keys(browser, *[Keys.TAB] * 7, "R2 connected")
    wait_until(lambda: [line.split()[0] for line in get_text(browser, "hosts").splitlines()] == [
        "Host", "h3", "h4"])
    press_keys(browser, Keys.TAB, Keys.TAB)
    cluster.run_ctl("stage", "expanded", "--all", "--wait")
    wait_until(lambda: "legacy" not in get_text(browser, "hosts"))
    press_keys(browser, Keys.ENTER)
    assert get_text(browser, "cell").startswith("r2/h4 (expanded) → r2/h3")
    assert get_bounds(browser, "#cell")["top"] >= 0
    assert get_text(browser, "hosts-count") == "(2)"


def test_adopted_hosts_show_their_share_of_the_fast_path(cluster, browser):
    make_changes_at_once(cluster, [
        api.ChangeRequest(edit={"set_managed": {"name": name, "value": True}, "adoption": {}})
        for name in ["h1", "h2"]])
    cluster.hosts["h1"].send_telemetry(sent_vxlan=600, delivered=400, kernel_sent=599,
                                       kernel_delivered=400)
    cluster.hosts["h2"].send_telemetry(sent_geneve=1000, kernel_sent=500)
    cluster.hosts["h3"].send_telemetry(sent_vxlan=5000)
    cluster.run_ctl("host", "add", "h5", "--address", "192.0.2.5", "--unmanaged", "--reports-ports")
    open_dashboard(browser, cluster)
    wait_until(lambda: get_text(browser, "adoption") == "Adopted hosts: 2 · Not yet adopted: 1 · "
               "Frames of adopted hosts on the fast path: 74.9%")
    assert re.findall(r"[\d.]+%", get_text(browser, "hosts")) == ["99.9%", "50.0%"]
    cluster.run_ctl("rollout", "start", "--skip-preflight", "--canary", 5)
    wait_until(lambda: "Being adopted in this wave: 1" in get_text(browser, "adoption"))


def test_edits_do_not_displace_a_rollback(cluster, browser):
    cluster.run_ctl("stage", "switched", "--all", "--wait")
    cluster.run_ctl("rollback", "legacy", "--wait")
    open_dashboard(browser, cluster)
    for tag in range(1, 201):
        cluster.run_ctl("vm", "set-tags", "p1", tag)
        if tag == 60:
            wait_until(lambda: "change-inventory, the last of 60" in get_text(browser, "events"))
            assert "rollback" in get_text(browser, "events")
            assert "earlier events" not in get_text(browser, "events")
    wait_until(lambda: "overlayctl audit lists earlier events" in get_text(browser, "events"))


def test_thousand_hosts_are_grouped_and_fit_a_laptop_and_a_phone(make_cluster, browser):
    cluster = make_cluster()
    inventory = make_large_inventory(1000)
    inventory["vms"][0]["tags"] = list(range(15))
    path = cluster.write_inventory(inventory)
    cluster.run_ctl("credentials", cluster.credentials, "--inventory", path)
    cluster.run_ctl("apply", path)
    with MockFleet(cluster, path, "--telemetry", "--blocked-rack", "r17"):
        cluster.run_ctl("wait")
        cluster.run_ctl("stage", "expanded", "--rack", "r10,r11,r12,r13,r14", "--wait")
        cluster.run_ctl("rollout", "start", "--skip-preflight", "--accept-mtu-reduction",
                        "--canary", 400, "--percent", "70,100", "--bake", "1h")
        open_dashboard(browser, cluster)
        wait_until(lambda: "VXLAN 599,400\nGeneve 383,600" in get_text(browser, "formats"),
                   timeout_s=120)
        assert "A cell is up to 10 × 10 hosts" in get_text(browser, "matrix-range")
        assert "toward rack r17" in get_text(browser, "warnings")
        assert [get_cell_color(browser, *cell, 1000)
                for cell in [(5, 105), (5, 695), (905, 695)]] == [GENEVE, FALLBACK, VXLAN]
        assert "toward rack r17, 40 hosts" in get_text(browser, "problems")
        assert get_bounds(browser, "#matrix-panel")["bottom"] <= 768
        assert len(cluster.fetch_page("/api/dashboard")) < 100_000
        save_screenshot(browser, "laptop")
        browser.find_element(By.ID, "pair-search").send_keys("h0100 h069")
        wait_until(lambda: get_text(browser, "pairs").count("(r17) fallback to VXLAN") == 10)
        move_to_cell(browser, 105, 695, 1000).click().perform()
        wait_until(browser.find_element(By.ID, "zoom-out").is_displayed)
        move_to_cell(browser, 10, 10, 20).perform()
        assert re.fullmatch(r"r02/h010\d \(switched\) → r17/h069\d \(legacy\): fallback to VXLAN",
                            get_text(browser, "cell"))
        save_screenshot(browser, "zoomed")

        browser.find_element(By.ID, "zoom-out").click()
        wait_until(lambda: "A cell is up to" in get_text(browser, "matrix-range"))
        browser.find_element(By.ID, "matrix").send_keys(Keys.ENTER)
        wait_until(browser.find_element(By.ID, "zoom-out").is_displayed)
        press_keys(browser, Keys.ESCAPE)
        wait_until(lambda: "A cell is up to" in get_text(browser, "matrix-range"))
        set_viewport(browser, 390, 2300)
        assert browser.execute_script("return document.documentElement.scrollWidth") <= 390
        assert get_bounds(browser, "#events td:last-child")["width"] > 300
        save_screenshot(browser, "phone")
        assert browser.get_log("browser") == []
