"""The live page and the report, in a browser."""

import contextlib
import shutil

import pytest

from api import Api
from browser import browser_for
from cluster import Cluster, wait_until, write_case

MARKUP = "<img src=x onerror=alert(1)>"
ENDLESS = {"time": {"steps": 10**8}, "checkpoint": {"every_steps": 200}}
PHONE = {"width": 360, "height": 740}


def address(api, query=""):
    return f"https://{api.address}/{query}#{api.token}"


@pytest.fixture(scope="module")
def study(tmp_path_factory):
    """Ada's job 1 has finished. It is followed by 210 of the administrator's, on 22 workers."""
    folder = tmp_path_factory.mktemp("page")
    cluster = Cluster(folder / "cluster").up(workers=22, coordinators=1, threads=1)
    try:
        admin = Api.leader(cluster)
        ada = Api.leader(cluster, cluster.command("user", "add", "ada").stdout.strip())
        one = {"resources": {"workers": 1}}
        case = write_case(folder / "a.toml", "spin-up", time={"steps": 600},
                          statistics={"start_time": 0}, **one)
        cluster.wait_for(ada.post("/v1/jobs", {"case": case.read_text()})[1]["job"])
        case = write_case(folder / "b.toml", MARKUP, time={"steps": 1}, **one)
        for _ in range(210):
            last = admin.post("/v1/jobs", {"case": case.read_text()})[1]["job"]
        cluster.wait_for(last)
        with browser_for(cluster, folder / "profile") as browser:
            yield cluster, browser, admin, ada
    finally:
        cluster.down()


@pytest.fixture
def open_browser(tmp_path):
    with contextlib.ExitStack() as stack:
        yield lambda cluster: stack.enter_context(browser_for(cluster, tmp_path / "profile"))


def test_the_page_opens_on_the_users_own_job_with_its_saves_and_plots(study):
    _, browser, _, ada = study
    browser.open(address(ada))
    browser.wait_for("Job 1: spin-up")
    browser.wait_for("Mean velocity")
    for text in "step 600 at", "survives the loss", "coordinator, leading", MARKUP:
        assert text in browser.text()
    assert ada.token not in browser.driver.current_url
    assert browser.run("return document.querySelectorAll('main img').length") == 0


def test_a_stranger_is_asked_for_a_token(study):
    cluster, browser, _, _ = study
    browser.open(address(Api.leader(cluster, token="wrong")))
    browser.wait_for("Your token")
    assert "spin-up" not in browser.text()


def test_choosing_a_job_shows_it_and_gives_it_an_address(study):
    _, browser, admin, _ = study
    browser.open(address(admin), **PHONE)
    browser.wait_for("210", "#queue")
    browser.click("#queue a[href='?job=210']")
    browser.wait_for("Job 210:")
    wait_until(lambda: browser.is_on_screen("#job-title"), 10)
    assert browser.driver.current_url.endswith("/?job=210")

    browser.open(address(admin, "?job=1"), **PHONE)
    browser.wait_for("Job 1: spin-up")
    wait_until(lambda: browser.is_on_screen("#job-title"), 10)
    browser.open(address(admin, "?job=999"))
    browser.wait_for("There is no job 999")


def test_every_job_and_machine_can_be_reached(study):
    _, browser, admin, _ = study
    browser.open(address(admin))
    browser.wait_for("1 to 10 of 211", "#queue")
    for _ in range(21):
        browser.click("#queue .pager button:nth-of-type(2)")
    assert "spin-up" in browser.text("#queue")
    assert "worker-22" not in browser.text("#machines")
    browser.find("#machines input").send_keys("worker-22")
    browser.wait_for("worker-22", "#machines table")


@pytest.mark.parametrize("screen", [{}, PHONE], ids=["desk", "phone"])
def test_the_page_and_the_report_are_legible_with_axes_and_units(study, screen, tmp_path):
    cluster, browser, _, ada = study
    report = cluster.export("1", tmp_path / "out") / "report.html"
    for place in address(ada), report.as_uri():
        browser.open(place, **screen)
        browser.wait_for("Mean velocity")
        browser.assert_legible()
        labels = browser.run("return [...document.querySelectorAll('text')].map(t => t.innerHTML)")
        assert {"x / h", "y / h", "z / h", "time (h/Ub)", "energy (Ub²)"} <= set(labels)
        assert " h/Ub" in browser.text("dl")


def test_the_report_of_an_extended_job_shows_its_new_end(study, tmp_path):
    cluster, browser, _, _ = study
    cluster.command("extend", "2", "--end-time", 1.5)
    cluster.wait_for("2", lambda status: status["state"] == "finished" and status["time"] >= 1.5)
    browser.open((cluster.export("2", tmp_path / "out") / "report.html").as_uri())
    browser.wait_for("end_time = 1.5", "#cases")
    assert "Ends at\n1.5 h/Ub" in browser.text("dl")
    assert "steps = 1" not in browser.text("#cases")


def test_any_coordinator_serves_the_page_and_it_outlives_each(start_cluster, open_browser, case):
    cluster = start_cluster(workers=1, coordinators=3)
    browser = open_browser(cluster)
    follower = cluster.nodes(leader=False)[0]
    browser.open(address(Api(cluster, follower["name"])))
    browser.wait_for("coordinator, leading")
    for victim, name in (cluster.nodes(leader=True)[0], "first"), (follower, "second"):
        cluster.up().kill(victim)
        cluster.submit(case(name=name))
        browser.wait_for(name, "#queue")
        wait_until(lambda: not browser.text("#notice"))


def test_a_lost_worker_stays_in_the_history_and_old_plots_say_so(start_cluster, open_browser, case):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(**ENDLESS, resources={"layout": [1, 2]}))
    cluster.wait_for(job, lambda status: status["saved_step"] > 0)
    browser = open_browser(cluster)
    browser.open(address(Api.leader(cluster)))
    browser.wait_for("worker-1, worker-2", "#job-facts")
    browser.wait_for("the job is now at step", "#plots-age")

    cluster.kill(cluster.nodes(name="worker-2")[0])
    browser.wait_for("It will go on by itself", "#job-facts")
    browser.wait_for("its process ended", "#machines")
    cluster.up().wait_for(job, "running")
    browser.wait_for("worker-2", "#history")
    assert "worker-2" in cluster.command("status", job).stdout.split("last restart")[1]
    wait_until(lambda: "its process ended" not in browser.text("#machines"))

    cluster.command("pause", job)
    browser.wait_for(f"It waits for `millrace resume {job}`", "#job-facts")
    for shard in cluster.folder.glob("nodes/*/storage/save-*"):
        shutil.rmtree(shard)
    browser.wait_for("cannot be brought up to date", "#plots-age")
