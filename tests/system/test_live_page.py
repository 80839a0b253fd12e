"""The live page and the report, in a browser."""

import contextlib
import re
import shutil

import pytest
from selenium.webdriver import ActionChains

from api import Api
from browser import browser_for
from cluster import Cluster, millrace, wait_until, write_case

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
    browser.wait_for("spin-up", "#queue")
    assert "worker-22" not in browser.text("#machines")
    browser.find("#machines input").send_keys("worker-22")
    browser.wait_for("worker-22", "#machines table")


def test_the_page_fetches_only_what_it_shows(study):
    _, browser, admin, _ = study
    browser.open(address(admin))
    browser.wait_for("1 to 10 of 211", "#queue")
    sizes = browser.run("""return performance.getEntriesByType("resource")
      .filter(({name}) => name.includes("/v1/") && !name.includes("/plots"))
      .map((answer) => answer.decodedBodySize)""")
    assert len(sizes) >= 4 and max(sizes) < 20_000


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


def test_a_long_label_stays_within_its_chart(study, case, tmp_path):
    scalar = {"name": "potential_temperature", "bottom_value": 0.0, "top_value": 1.0}
    millrace("run", case(scalars=[scalar]), "--out", tmp_path / "out")
    browser = study[1]
    browser.open((tmp_path / "out" / "report.html").as_uri())
    browser.wait_for("Fluctuations of potential_temperature")
    assert browser.run("""
      return [...document.querySelectorAll('text[transform]')].filter((text) => {
        const own = text.getBoundingClientRect();
        const chart = text.closest('svg').getBoundingClientRect();
        return own.top < chart.top - 1 || own.bottom > chart.bottom + 1;
      }).map((text) => text.innerHTML)""") == []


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
    assert re.search(r"Progress\s+0%, at step [\d,]+\s+Time left\s+\d", browser.text("#job-facts"))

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
        shutil.rmtree(shard, ignore_errors=True)  # a worker may be removing the save before
    cluster.kill(cluster.nodes(leader=True)[0])  # which may have read that save already
    cluster.up()

    def says_so():
        # The page may have drawn the paused job already, and would then not ask again.
        browser.driver.execute_script("plotted.saved_step = 0")
        return "cannot be brought up to date" in browser.text("#plots-age")

    wait_until(says_so)


def test_the_page_says_what_sets_a_jobs_pace_and_that_it_may_end_sooner(
        start_cluster, open_browser, case):
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(time={"end_time": 1e6, "until_converged": 1e-6},
                              statistics={"start_time": 1e5}, resources={"layout": [1, 2]}))
    cluster.wait_for(job, lambda status: status["step_breakdown"] and status["seconds_left"])
    assert re.search(r"time left .* at most", cluster.command("status", job).stdout)
    browser = open_browser(cluster)
    browser.open(address(Api.leader(cluster)))
    browser.wait_for("Its pace", "#job-facts")
    for fact in r"Time left\s+\d.* at most", r"Its pace\s+\w+ \w+":
        assert re.search(fact, browser.text("#job-facts"))


def test_the_page_says_what_is_down_and_why_and_what_to_start(start_cluster, open_browser):
    cluster = start_cluster(workers=2, coordinators=3)
    browser = open_browser(cluster)
    (first,), followers = cluster.nodes(leader=True), cluster.nodes(leader=False)
    browser.open(address(Api(cluster, followers[0]["name"])))
    browser.wait_for("Coordinators: 3 of 3 up", "header")
    cluster.kill(cluster.nodes(name="worker-2")[0])
    browser.wait_for("its process ended", "#machines")

    cluster.kill(first)
    browser.wait_for(f"Coordinators: 2 of 3 up, {first['name']} down", "header")
    rows = {row.split("\t")[0]: row for row in browser.text("#machines table").splitlines()}
    assert f"{first['address']} does not answer" in rows[first["name"]]
    assert "Connection" not in rows[first["name"]]
    assert "its process ended" in rows["worker-2"] and "0 kB" not in rows["worker-2"]

    cluster.kill(followers[1])
    names = ", ".join(sorted([first["name"], followers[1]["name"]]))
    browser.wait_for(f"start or reconnect 1 of {names}", "#notice")
    for _ in range(3):  # the page's round of the coordinators
        browser.driver.execute_async_script("refresh().then(arguments[0])")
        assert names in browser.text("#notice")
    cluster.kill(followers[0])
    browser.wait_for("start 2 of coordinator-1, coordinator-2, coordinator-3", "#notice")


def test_the_history_tells_of_one_loss_once(start_cluster, open_browser, case):
    """The job first catches up in its old layout, and then takes one that suits fewer workers."""
    cluster = start_cluster(workers=2)
    job = cluster.submit(case(time={"steps": 10**8}, resources={"workers": 2, "min_workers": 1}))
    cluster.wait_for(job, lambda status: status["step"] > status["saved_step"])
    cluster.kill(cluster.nodes(name="worker-2")[0])
    browser = open_browser(cluster)
    browser.open(address(Api.leader(cluster)))
    wait_until(lambda: browser.run("return document.querySelectorAll('#history tr').length") > 3)
    assert browser.text("#history").count("worker-2") == 1


def test_a_boundary_layers_report_has_its_figures_with_units(study, case, tmp_path):
    cluster, browser, _, _ = study
    job = cluster.submit(case(
        grid={"size": [4, 1, 2], "cells": [16, 24, 16], "stretch": 1.2}, walls={"top": "free-slip"},
        flow={"viscosity": 4e-4, "rotation": [0, 0.05, 0], "geostrophic_wind": [1, 0]},
        scalars=[{"name": "heat", "bottom_value": 0, "top_value": 1, "buoyancy": 0.02}],
        time={"steps": 200}, statistics={"start_time": 0}, resources={"workers": 1}))
    cluster.wait_for(job)
    report = cluster.export(job, tmp_path / "out") / "report.html"
    cluster.command("delete", job)
    browser.open(report.as_uri(), **PHONE)
    browser.wait_for("Hodograph")
    browser.assert_legible()
    labels = browser.run(
        "return [...document.querySelectorAll('text, .key')].map(t => t.innerHTML)")
    assert {"velocity (U)", "variance (U²)", "mean ([heat])", "flux ([heat] U)", "veer (degrees)",
            "Λ / h", "rate ν / (heatτ uτ)²", "kx E / uτ²", "kz E / uτ²"} <= set(labels)
    assert "Mean bulk velocity" in browser.text("dl")


@pytest.fixture
def running(start_cluster, open_browser, case):
    """The page is open on job 1, which has finished. Job 2 is running."""
    cluster = start_cluster(workers=1)
    cluster.wait_for(cluster.submit(case(statistics={"start_time": 0})))
    name = "a-sweep-of-the-stably-stratified-channel " * 2 + "flow.re_bulk=2800 seed=17"
    cluster.wait_for(cluster.submit(case(name=name, **ENDLESS)), "running")
    browser = open_browser(cluster)
    browser.open(address(Api.leader(cluster), "?job=1"))
    browser.wait_for("Mean velocity", "#plots")
    return cluster, browser


def refresh_until_changed(browser, selector):
    before = browser.text(selector)

    def has_changed():
        browser.driver.execute_async_script("refresh().then(arguments[0])")
        return browser.text(selector) != before

    wait_until(has_changed)


def test_a_click_the_focus_and_a_selection_outlast_a_refresh(running, case):
    cluster, browser = running
    browser.run("scrollTo(0, 0)")
    link = browser.find("#queue a[href='?job=2']")
    ActionChains(browser.driver).click_and_hold(link).perform()
    refresh_until_changed(browser, "#queue")
    ActionChains(browser.driver).release().perform()
    wait_until(lambda: "Job 2" in browser.text("#job-title"), 10)

    browser.run("getSelection().selectAllChildren([...document.querySelectorAll('dd')]"
                ".find((item) => item.innerText === 'worker-1'))")
    refresh_until_changed(browser, "#job-facts")
    assert browser.run("return getSelection().toString()").strip() == "worker-1"

    cluster.command("cancel", 2)
    for job in "12":
        browser.run(f"document.querySelector(\"#queue a[href='?job={job}']\").focus()")
        newest = cluster.submit(case())
        browser.wait_for(f"\n{newest}\t", "#queue")
        assert browser.run("return document.activeElement.innerText") == job
    assert [row.split("\t")[0] for row in browser.text("#queue table").splitlines()
            if "\t" in row and row[0].isdigit()] == ["4", "3", "2", "1"]


# Requests for plots wait in `held` until they are released, and skip(ms) moves the clock on.
HOLD_PLOTS = """
const plain = window.fetch, now = Date.now;
let lead = 0;
Date.now = () => now() + lead;
window.skip = (ms) => { lead += ms; };
window.held = [];
window.fetch = async (path, options) => {
  if (path.includes("/plots")) await new Promise((release) => window.held.push(release));
  return plain(path, options);
};
"""


def release_plots(browser):
    wait_until(lambda: browser.run("return held.length"), 10)
    browser.run("held.splice(0).forEach((release) => release())")


def test_a_jobs_plots_return_though_anothers_never_came(running):
    _, browser = running
    browser.run(HOLD_PLOTS)
    for job in "21":
        browser.click(f"#queue a[href='?job={job}']")
        browser.wait_for(f"Job {job}", "#job-title")
    release_plots(browser)
    wait_until(lambda: "Mean velocity" in browser.text("#plots"), 10)


def test_one_slow_request_does_not_put_off_the_next_plots(running):
    _, browser = running
    browser.run(HOLD_PLOTS)
    browser.click("#queue a[href='?job=2']")
    wait_until(lambda: browser.run("return held.length"))
    browser.run("skip(4000)")
    release_plots(browser)
    browser.wait_for("Curves in time", "#plots-age")
    browser.run("skip(11000)")
    release_plots(browser)


@pytest.mark.parametrize("screen", [{}, PHONE], ids=["desk", "phone"])
def test_long_names_are_whole_and_leave_the_states_in_sight(running, screen):
    cluster, browser = running
    browser.open(address(Api.leader(cluster)), **screen)
    browser.wait_for("seed=17", "#queue")
    assert browser.run("""
      const isCut = (cell) => cell.scrollWidth > cell.clientWidth;
      const isOutside = (item) => item.getBoundingClientRect().right >
        item.closest(".table").getBoundingClientRect().right;
      return [...[...document.querySelectorAll("td")].filter(isCut),
              ...[...document.querySelectorAll("td [data-state]")].filter(isOutside)]
        .map((item) => item.innerText)""") == []


def test_the_page_names_its_user_and_a_jobs_and_signs_out(study):
    _, browser, _, ada = study
    browser.open(address(ada, "?job=3"))
    browser.wait_for("Signed in as ada", "header")
    browser.wait_for("User\nadmin", "#job-facts")
    browser.click("#sign-out")
    browser.wait_for("Your token")
    assert browser.run("return sessionStorage.length") == 0 and "ada" not in browser.text()


def test_an_ended_job_shows_its_start_and_promises_no_save(start_cluster, case, open_browser):
    cluster = start_cluster(workers=1)
    job = cluster.submit(case(), "--after", cluster.submit(case(**ENDLESS)))
    cluster.command("cancel", job)
    browser = open_browser(cluster)
    browser.open(address(Api.leader(cluster), f"?job={job}"))
    browser.wait_for("Profiles and slices")
    assert not re.search("none yet|once the job has saved|next save", browser.text("#job"))
    assert "from the side, at t = 0" in browser.text("#plots")


def test_an_address_of_a_part_of_the_page_is_no_token(study):
    _, browser, _, ada = study
    browser.open(address(ada))
    browser.wait_for("Signed in as ada", "header")
    browser.open(f"https://{ada.address}/#machines")
    browser.wait_for("Signed in as ada", "header")


def test_going_back_shows_the_job_that_was_shown_before(study):
    _, browser, _, ada = study
    browser.open(address(ada))
    browser.wait_for("Job 1:")
    browser.click("#queue a[href='?job=210']")
    browser.wait_for("Job 210:")
    browser.run("history.back()")
    browser.wait_for("Job 1:")


def test_a_removed_user_sees_only_the_form(study):
    cluster, browser, _, _ = study
    browser.open(address(Api.leader(cluster, cluster.command("user", "add", "bo").stdout.strip())))
    browser.wait_for("worker-1")
    cluster.command("user", "remove", "bo")
    browser.wait_for("Your token")
    assert "worker-1" not in browser.text()


def test_the_plots_verdict_goes_at_once_when_the_jobs_end_changes(running):
    cluster, browser = running
    browser.wait_for("The average covers", "#plots")
    browser.run(HOLD_PLOTS)
    cluster.command("extend", 1, "--steps", 777)
    browser.wait_for("step 777", "#job-facts")
    assert "The average covers" not in browser.text("#plots")
    release_plots(browser)
    browser.wait_for("The average covers", "#plots")


@pytest.mark.parametrize("count", [1, 4])
def test_each_turbines_dot_has_a_bar_of_two_errors_within_the_frame(study, count):
    _, browser, _, ada = study
    browser.open(address(ada))
    numbers = list(range(1, count + 1))
    dots = {"name": "power", "dots": True, "x": numbers, "y": [50] * count, "error": [10] * count}
    bars, ticks, frame = browser.run("""
      const box = document.body.appendChild(document.createElement("div"));
      const axis = {label: ""}, all = (selector) => [...box.querySelectorAll(selector)];
      drawPlots(box, {figures: [{title: "", x: axis, y: axis, series: [arguments[0]]}]});
      return [all("svg svg line").map(({y1, y2}) => [y1.baseVal.value, y2.baseVal.value]),
              all("text").map((text) => [text.textContent, text.getAttribute("y") - 4]),
              all("svg svg").map(({y, height}) => [y.baseVal.value, height.baseVal.value])[0]]
      """, dots)
    places = {float(text): y for text, y in ticks if text}
    assert [tick for tick in places if tick < 10] == numbers
    assert bars == [pytest.approx([places[70], places[30]], abs=0.1)] * count
    assert frame[0] < places[70] < places[30] < sum(frame)
