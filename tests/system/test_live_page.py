"""The live page, in headless Chromium."""

import base64
import hashlib
import os
import shutil
import subprocess

import pytest

from api import Api

pytestmark = pytest.mark.skipif(not shutil.which("chromium"), reason="needs Debian's chromium")

MARKUP = "<img src=x onerror=alert(1)>"


def render(cluster, api, folder):
    """Gives the page's markup once it has settled, and leaves a picture in folder/page.png."""
    public_key = subprocess.check_output(
        ["openssl", "pkey", "-in", cluster.folder / "coordinator.key", "-pubout", "-outform", "der"]
    )
    trusted = base64.b64encode(hashlib.sha256(public_key).digest()).decode()
    command = [
        "chromium",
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
        "--virtual-time-budget=3000",
        "--window-size=1300,2300",
        f"--screenshot={folder / 'page.png'}",
        "--dump-dom",
        f"https://{api.address}/#{api.token}",
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=120, check=True).stdout


def test_the_page_shows_the_queue_machines_saves_and_plots(start_cluster, case, tmp_path):
    cluster = start_cluster(workers=3, coordinators=3)
    cluster.wait_for(cluster.submit(case(name=MARKUP)))
    job = cluster.submit(case(name="spin-up", time={"steps": 600}, statistics={"start_time": 0}))
    cluster.wait_for(job)
    cluster.kill(cluster.nodes(name="worker-3")[0])
    leader = Api.leader(cluster)

    page = render(cluster, leader, tmp_path / "leader")
    for text in "Job 2: spin-up", "step 600 at", "survives the loss", "coordinator, leading":
        assert text in page
    assert "worker-3: down" in page
    assert page.count("<svg") >= 4
    assert "&lt;img src=x" in page and MARKUP not in page

    follower = Api(cluster, cluster.nodes(leader=False)[0]["name"])
    assert f'href="https://{leader.address}/' in render(cluster, follower, tmp_path / "follower")

    page = render(cluster, Api.leader(cluster, token="wrong"), tmp_path / "stranger")
    assert '<form id="sign-in">' in page and "spin-up" not in page
