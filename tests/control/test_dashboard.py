"""The dashboard in headless Chromium. OVERLAY_SCREENSHOT names a PNG file of the large fleet."""
import os
import shutil

import pytest
from control_cluster import wait_until
from large_fleet import MockFleet, make_large_inventory
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By

# The matrix's colors as (red, green, blue).
VXLAN, GENEVE, FALLBACK = (0xAA, 0xB4, 0xBE), (0x18, 0x64, 0xAB), (0xD6, 0x20, 0x4B)
# The matrix's cells fill the canvas from this fraction of its width and height.
AXIS_FRACTION = 190 / 1400


@pytest.fixture
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in ["headless", "disable-gpu", "disable-quic", "no-first-run", "disable-sync",
                 "disable-background-networking", "disable-component-update",
                 "window-size=1500,1290", *(["no-sandbox"] if os.geteuid() == 0 else [])]:
        options.add_argument(f"--{flag}")
    options.set_capability("goog:loggingPrefs", {"browser": "ALL"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


def open_dashboard(browser, cluster):
    browser.get(f"http://admin:{cluster.get_dashboard_token()}@"
                f"{cluster.controllers[0].http_endpoint}/")


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def get_canvas_fractions(row, column, host_count):
    return [AXIS_FRACTION + (1 - AXIS_FRACTION) * (index + 0.5) / host_count
            for index in [column, row]]


def get_cell_color(browser, *cell):
    return tuple(browser.execute_script("""
        const canvas = document.getElementById('matrix');
        const pixel = new OffscreenCanvas(1, 1).getContext('2d');
        pixel.drawImage(canvas, -Math.round(arguments[0] * canvas.width),
                        -Math.round(arguments[1] * canvas.height));
        return [...pixel.getImageData(0, 0, 1, 1).data];
        """, *get_canvas_fractions(*cell))[:3])


def move_to_cell(browser, *cell):
    canvas = browser.find_element(By.ID, "matrix")
    return webdriver.ActionChains(browser).move_to_element_with_offset(
        canvas, *[(fraction - 0.5) * canvas.size["width"]
                  for fraction in get_canvas_fractions(*cell)])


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
    assert get_text(browser, "cell") == "h2 (switched) → h4 (switched): Geneve"
    assert browser.get_log("browser") == []
    resources = browser.execute_script(
        "return performance.getEntriesByType('resource').map((entry) => new URL(entry.name).host)")
    assert set(resources) == {cluster.controllers[0].http_endpoint}

    cluster.controllers[0].kill()
    wait_until(lambda: "out of date" in get_text(browser, "warnings"))


def test_thousand_hosts_are_grouped_and_can_be_zoomed(make_cluster, browser):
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
        wait_until(lambda: "VXLAN 599,400\nGeneve 383,600" in get_text(browser, "formats"), 120)
        assert "A cell is 10 × 10 hosts" in get_text(browser, "matrix-range")
        assert "toward rack r17" in get_text(browser, "warnings")
        assert [get_cell_color(browser, *cell, 1000)
                for cell in [(5, 105), (5, 695), (905, 695)]] == [GENEVE, FALLBACK, VXLAN]
        if screenshot_path := os.environ.get("OVERLAY_SCREENSHOT"):
            browser.save_screenshot(screenshot_path)
        move_to_cell(browser, 105, 695, 1000).click().perform()
        move_to_cell(browser, 7, 7, 25).perform()
        assert get_text(browser, "cell") == "h0100 (switched) → h0690 (legacy): fallback to VXLAN"
