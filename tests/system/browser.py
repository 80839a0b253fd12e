"""Headless Chromium, driven as a user would."""

import base64
import contextlib
import hashlib
import os
import subprocess

from selenium import webdriver
from selenium.webdriver.chrome.service import Service

from cluster import wait_until

# For all visible text: the least size on the screen, and the least contrast with the page.
LEGIBILITY = """
const shine = (colour) => {
  const [r, g, b] = colour.map(
    (c) => (c /= 255) <= 0.04045 ? c / 12.92 : ((c + 0.055) / 1.055) ** 2.4);
  return 0.2126 * r + 0.7152 * g + 0.0722 * b + 0.05;
};
let size = Infinity, contrast = Infinity;
for (const item of document.querySelectorAll("body *:not(script)")) {
  const hasWords = [...item.childNodes].some((one) => one.nodeType === 3 && /\\w/.test(one.data));
  if (!hasWords || !item.checkVisibility() || item.disabled) continue;
  const style = getComputedStyle(item), turn = item.getScreenCTM?.();
  size = Math.min(size, parseFloat(style.fontSize) * (turn ? Math.hypot(turn.a, turn.b) : 1));
  let opacity = 1;
  for (let up = item; up; up = up.parentElement) opacity *= getComputedStyle(up).opacity;
  const ink = style.color.match(/[\\d.]+/g).map((c) => c * opacity + 255 * (1 - opacity));
  contrast = Math.min(contrast, shine([255, 255, 255]) / shine(ink));
}
return [size, contrast, document.documentElement.scrollWidth - innerWidth];
"""


class Browser:
    def __init__(self, driver):
        self.driver = driver

    def open(self, address, width=1300, height=800):
        metrics = {"width": width, "height": height, "deviceScaleFactor": 1, "mobile": False}
        self.driver.execute_cdp_cmd("Emulation.setDeviceMetricsOverride", metrics)
        self.driver.get("about:blank")
        self.driver.get(address)

    def run(self, script, *arguments):
        return self.driver.execute_script(script, *arguments)

    def text(self, selector="body"):
        script = "const item = document.querySelector(arguments[0]);"
        return self.run(script + "return item?.checkVisibility() ? item.innerText : ''", selector)

    def wait_for(self, words, selector="body"):
        try:
            wait_until(lambda: words in self.text(selector), 60)
        except AssertionError as error:
            error.add_note(f"{self.driver.get_log('browser')}\nThe page says: {self.text()}")
            raise

    def find(self, selector):
        return self.driver.find_element("css selector", selector)

    def click(self, selector):
        self.run("document.querySelector(arguments[0]).click()", selector)

    def is_on_screen(self, selector):
        script = "const {top} = document.querySelector(arguments[0]).getBoundingClientRect();"
        return self.run(script + "return top >= 0 && top < innerHeight - 50", selector)

    def assert_legible(self):
        size, contrast, overflow = self.run(LEGIBILITY)
        assert size >= 12 and contrast >= 4.5 and overflow <= 0, (size, contrast, overflow)


@contextlib.contextmanager
def browser_for(cluster, folder):
    """It trusts that cluster's certificate."""
    public_key = subprocess.check_output(
        ["openssl", "pkey", "-in", cluster.folder / "coordinator.key", "-pubout", "-outform", "der"]
    )
    trusted = base64.b64encode(hashlib.sha256(public_key).digest()).decode()
    options = webdriver.ChromeOptions()
    for argument in [
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        *(["--no-sandbox"] if os.geteuid() == 0 else []),
        f"--user-data-dir={folder}",
        f"--ignore-certificate-errors-spki-list={trusted}",
    ]:
        options.add_argument(argument)
    with webdriver.Chrome(service=Service("/usr/bin/chromedriver"), options=options) as driver:
        yield Browser(driver)
