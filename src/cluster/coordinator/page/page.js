// Polls the API and shows it. Text from the cluster only ever becomes text nodes.
"use strict";

const REFRESH_MS = 2000;
const PLOT_REFRESH_MS = 10000;
const PLOT_REST_PER_WORK = 50; // a large job's figures are read from its workers' disks
const PATIENCE_MS = 8000;
const PLOT_PATIENCE_MS = 60000;
const MOST_JOBS = 200;
const MOST_MACHINES = 20;

let chosenJob = null;
let plotted = {}; // job, step and saved_step of the figures on show, and when the next are due
let plotting = false;

const byId = (id) => document.getElementById(id);

function element(tag, attributes, ...children) {
  const made = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children.map((child) => child ?? ""));
  return made;
}

// Leaves unchanged contents alone, so that a selection or the keyboard's focus survives.
function fill(id, ...children) {
  const target = byId(id);
  const next = target.cloneNode();
  next.append(...children);
  if (!next.isEqualNode(target)) target.replaceChildren(...next.childNodes);
}

function fillTable(id, items, most, columns) {
  const row = (tag, cells) => element("tr", {}, ...cells.map((cell) => element(tag, {}, cell)));
  const cellsOf = (item) => Object.values(columns).map((column) => column(item));
  const rows = items.slice(0, most).map((item) => row("td", cellsOf(item)));
  const note = items.length > most ? `and ${items.length - most} more` : "";
  if (items.length === 0) fill(id, element("p", { class: "note" }, "Nothing yet."));
  else fill(id, element("table", {}, row("th", Object.keys(columns)), ...rows),
            element("p", { class: "note" }, note));
}

const state = (name) => element("span", { "data-state": name }, name);
const count = (value) => value.toLocaleString("en");
const rounded = (value) => String(Number(value.toPrecision(3)));

function inUnits(value, units) {
  if (value === null || value === undefined) return "";
  const [size, name] = units.find(([least]) => value >= least) ?? units.at(-1);
  return `${rounded(value / size)} ${name}`;
}
const duration = (seconds) =>
  inUnits(seconds, [[86400, "days"], [3600, "h"], [60, "min"], [1, "s"], [1e-3, "ms"]]);
const size = (bytes) => inUnits(bytes, [[1e12, "TB"], [1e9, "GB"], [1e6, "MB"], [1e3, "kB"]]);

async function ask(path, patience = PATIENCE_MS) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(patience),
  });
  const body = await response.json();
  if (!response.ok) throw { ...body, status: response.status };
  return body;
}

// Unfinished jobs first, and then the newest.
function showQueue(jobs) {
  const rank = (job) => (job.workers > 0 ? 0 : job.ended === null ? 1 : 2);
  jobs.sort((a, b) => rank(a) - rank(b) || b.submitted - a.submitted);
  if (!jobs.some((job) => job.job === chosenJob)) chosenJob = jobs[0]?.job ?? null;
  fillTable("queue", jobs, MOST_JOBS, {
    Job: (job) => element("button", { value: job.job, "aria-current": job.job === chosenJob }, job.job),
    Name: (job) => job.name,
    User: (job) => job.user,
    State: (job) => state(job.state),
    Progress: (job) => element("progress", { value: job.progress }),
    Step: (job) => count(job.step),
    Saved: (job) => count(job.saved_step),
    Workers: (job) => `${job.workers} of ${job.wanted_workers}`,
    Left: (job) => (job.ended === null ? duration(job.seconds_left) : ""),
    Reason: (job) => job.reason,
  });
}

function showJob(job) {
  const save = job.last_save;
  const slow = job.stragglers.map(
    ({ node, resource, slowdown }) => `${node} (${resource}, ${rounded(slowdown)} times slower)`);
  const facts = {
    Time: `${rounded(job.time)}, of which ${rounded(job.saved_time)} is saved`,
    Layout: job.layout && `${job.layout.join(" x ")} pencils, ${job.pressure}, ${job.scheme}`,
    "A step takes": duration(job.seconds_per_step),
    "Last save": save ? `step ${count(save.step)} at ${new Date(1000 * save.date).toLocaleString()}, ` +
                        `${size(save.bytes)} in ${duration(save.seconds)}` : "none yet",
    Protection: job.protection?.text,
    Stragglers: slow.join("; ") || "none",
    Warnings: job.warnings.join("; "),
  };
  fill("job-title", `Job ${job.job}: ${job.name}`);
  fill("job-facts", ...Object.entries(facts).filter(([, text]) => text)
    .flatMap(([name, text]) => [element("dt", {}, name), element("dd", {}, text)]));
}

async function showPlots({ job, step, saved_step }) {
  const unchanged = plotted.step === step && plotted.saved_step === saved_step;
  if (plotted.job !== job) fill("plots");
  else if (unchanged || Date.now() < plotted.due) return;
  if (plotting) return;
  plotting = true;
  const began = Date.now();
  const due = () => Date.now() + Math.max(PLOT_REFRESH_MS, PLOT_REST_PER_WORK * (Date.now() - began));
  try {
    const plots = await ask(`jobs/${encodeURIComponent(job)}/plots`, PLOT_PATIENCE_MS);
    if (job !== chosenJob) return;
    drawPlots(byId("plots"), plots);
    plotted = { job, step, saved_step, due: due() };
  } catch (failure) {
    fill("plots", element("p", { class: "note" }, `No plots: ${failure.error ?? failure}`));
    plotted = { job, due: due() };
  } finally {
    plotting = false;
  }
}

// Every worker has a tile. The table has the coordinators, and then those in trouble first.
function showMachines(nodes) {
  const condition = (node) => (node.slow && node.state !== "down" ? "slow" : node.state);
  const isWell = (node) => ["idle", "busy"].includes(condition(node)) && !node.damaged;
  const rank = (node) => (node.role === "coordinator" ? 0 : isWell(node) ? 2 : 1);
  nodes.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  const workers = nodes.filter((node) => node.role === "worker");
  fill("tiles", ...workers.map((node) =>
    element("div", { "data-state": condition(node), title: `${node.name}: ${condition(node)}` })));
  fillTable("machines", nodes.sort((a, b) => rank(a) - rank(b)), MOST_MACHINES, {
    Name: (node) => node.name,
    Role: (node) => (node.leader ? "coordinator, leading" : node.role),
    State: (node) => state(node.state),
    Rack: (node) => node.rack,
    Job: (node) => node.job,
    "Free disk": (node) => size(node.free_disk_bytes),
    Note: (node) => [node.slow && `slow ${node.slow}`, node.damaged && "had damaged data", node.note]
      .filter(Boolean).join("; "),
  });
  const counts = new Map();
  for (const node of workers) counts.set(condition(node), (counts.get(condition(node)) ?? 0) + 1);
  const parts = [...counts].map(([name, number]) => `${count(number)} ${name}`);
  fill("summary", `Workers: ${parts.join(", ") || "none"}`);
}

function showUsage(users) {
  fillTable("usage", users, Infinity, {
    User: (user) => user.user,
    "Machine-hours": (user) => rounded(user.machine_hours),
    "Workers now": (user) => count(user.workers),
    Running: (user) => count(user.running),
    Queued: (user) => count(user.queued),
  });
}

function showFailure(failure) {
  const link = failure.leader
    ? element("a", { href: `https://${failure.leader}/#${sessionStorage.token}` }, "Go to the leader")
    : "";
  fill("notice", failure.error ?? "This coordinator does not answer", ". ", link);
  if (failure.status === 401) sessionStorage.removeItem("token");
}

async function refresh() {
  const main = document.querySelector("main");
  if (sessionStorage.token) {
    try {
      const [jobs, nodes, users] = await Promise.all(["jobs", "nodes", "usage"].map((path) => ask(path)));
      showQueue(jobs);
      showMachines(nodes);
      showUsage(users);
      const job = chosenJob && (await ask(`jobs/${encodeURIComponent(chosenJob)}`));
      byId("job").hidden = !job;
      if (job && job.job === chosenJob) {
        showJob(job);
        showPlots(job);
      }
      main.hidden = false;
      byId("notice").hidden = true;
    } catch (failure) {
      showFailure(failure);
      byId("notice").hidden = false;
    }
  }
  main.classList.toggle("stale", !byId("notice").hidden);
  byId("sign-in").hidden = Boolean(sessionStorage.token);
}

async function keepRefreshing() {
  if (!document.hidden) await refresh();
  setTimeout(keepRefreshing, REFRESH_MS);
}

// A browser never sends the fragment, and it is taken out of the address at once.
if (location.hash.length > 1) {
  sessionStorage.token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname);
}
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = encodeURIComponent(byId("token").value.trim());
  refresh();
});
byId("queue").addEventListener("click", ({ target }) => {
  if (target.tagName !== "BUTTON") return;
  chosenJob = target.value;
  refresh();
});
keepRefreshing();
