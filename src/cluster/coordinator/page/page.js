// Polls the API and shows it. Text from the cluster only ever becomes text nodes.
"use strict";

const REFRESH_MS = 2000;
const PLOT_REFRESH_MS = 10000;
const PLOT_REST_PER_WORK = 50; // a large job's figures are read from its workers' disks
const PATIENCE_MS = 5000;
const PLOT_PATIENCE_MS = 60000;

let chosenJob = null;
// Of the figures on show: their `job`, its `step` and `saved_step` in them, their `date`, when more
// are `due`, the times that the last requests `took`, any `failure`, and whether one `is_asking`.
let plotted = {};
let origin = location.origin; // of the coordinator that is asked
const failures = new Map(); // what each origin last said since all was well, the latest last

const byId = (id) => document.getElementById(id);

function element(tag, attributes, ...children) {
  const made = document.createElement(tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, value);
  made.append(...children.map((child) => child ?? ""));
  return made;
}

// Makes `node` like `wanted`, and keeps each descendant that has a counterpart there: one with the
// same `data-key`, or else the next of its kind. A click, the focus or a selection ends with its node.
function update(node, wanted) {
  if (node.isEqualNode(wanted)) return;
  if (node.nodeType === Node.TEXT_NODE) return void (node.data = wanted.data);
  for (const name of node.getAttributeNames()) if (!wanted.hasAttribute(name)) node.removeAttribute(name);
  for (const { name, value } of wanted.attributes) if (node.getAttribute(name) !== value) node.setAttribute(name, value);

  const keyOf = (child) => `${child.nodeName} ${child.dataset?.key ?? ""}`;
  const unused = new Map([...node.childNodes].map((child) => [keyOf(child), []]));
  for (const child of [...node.childNodes].reverse()) unused.get(keyOf(child)).push(child);
  const children = [...wanted.childNodes].map((child) => {
    const kept = unused.get(keyOf(child))?.pop();
    if (kept) update(kept, child);
    return kept ?? child;
  });
  for (const child of [...unused.values()].flat()) child.remove();
  let place = node.firstChild;
  for (const child of children) {
    if (child.contains(document.activeElement) && child.parentNode === node) place = child; // moving it would blur it
    if (child === place) place = place.nextSibling;
    else node.insertBefore(child, place);
  }
}

function fill(target, ...children) {
  const wanted = target.cloneNode();
  wanted.append(...children);
  update(target, wanted);
}

// Adds a table to `parent`, and gives the function that takes its items. If there are more than
// `pageRows`, they can be searched and paged through.
function pagedTable(parent, pageRows, columns) {
  let rows = [], first = 0;
  const search = element("input", { type: "search", placeholder: "Search", "aria-label": "Search" });
  const [back, on] = ["Previous", "Next"].map((label) => element("button", {}, label));
  const place = element("span", { class: "note" });
  const pager = element("div", { class: "pager" }, search, back, on, place);
  const holder = element("div", { class: "table" });
  parent.append(pager, holder);

  const cellsOf = (item) => Object.values(columns).map((column) => column(item) ?? "");
  const names = Object.keys(columns);
  const row = (tag, cells) => element("tr", { "data-key": cells[0].textContent ?? cells[0] },
    ...cells.map((cell, index) => element(tag, { "data-column": names[index] }, cell)));
  function draw() {
    const words = search.value.toLowerCase().split(/\s+/).filter(Boolean);
    const textOf = (item) => cellsOf(item).map((cell) => cell.textContent ?? cell).join(" ").toLowerCase();
    const found = rows.filter((item) => words.every((word) => textOf(item).includes(word)));
    if (first >= found.length) first = 0;
    const shown = found.slice(first, first + pageRows);
    pager.hidden = rows.length <= pageRows && words.length === 0;
    back.disabled = first === 0;
    on.disabled = first + pageRows >= found.length;
    place.textContent = shown.length ? `${first + 1} to ${first + shown.length} of ${found.length}` : "";
    fill(holder, shown.length === 0
      ? element("p", { class: "note" }, rows.length ? "Nothing matches." : "Nothing yet.")
      : element("table", {}, row("th", names), ...shown.map((item) => row("td", cellsOf(item)))));
  }
  const turnTo = (index) => { first = index; draw(); };
  search.addEventListener("input", () => turnTo(0));
  back.addEventListener("click", () => turnTo(first - pageRows));
  on.addEventListener("click", () => turnTo(first + pageRows));
  return (items) => { rows = items; draw(); };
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

const timeLeft = (job) => (job.ended === null ? duration(job.seconds_left) : "");
const date = (seconds) => new Date(1000 * seconds).toLocaleString();
const jobLink = (job) =>
  job && element("a", { href: `?job=${encodeURIComponent(job)}`, "aria-current": job === chosenJob }, job);

// With `relay`, a coordinator that does not lead asks the one that does.
async function ask(path, patience = PATIENCE_MS) {
  const response = await fetch(`${origin}/v1/${path}?relay`, {
    headers: { Authorization: `Bearer ${sessionStorage.token}` },
    signal: AbortSignal.timeout(patience),
  });
  const body = await response.json();
  if (!response.ok) throw { ...body, status: response.status };
  return body;
}

const otherOrigins = () =>
  JSON.parse(sessionStorage.origins ?? "[]").filter((other) => other !== location.origin);

function turnToNextCoordinator() {
  const all = [location.origin, ...otherOrigins()];
  origin = all[(all.indexOf(origin) + 1) % all.length];
}

const fillQueue = pagedTable(byId("queue"), 10, {
  Job: (job) => jobLink(job.job),
  Name: (job) => job.name,
  State: (job) => state(job.state),
  User: (job) => job.user,
  Progress: (job) => element("progress", { value: job.progress }),
  Step: (job) => count(job.step),
  Saved: (job) => count(job.saved_step),
  Workers: (job) => `${job.workers} of ${job.wanted_workers}`,
  Left: timeLeft,
  Reason: (job) => job.reason,
});

// The user's own jobs come first. Within each part, unfinished jobs lead, and then the newest.
function showQueue(jobs, user) {
  const rank = (job) => (job.user === user ? 0 : 3) + (job.workers > 0 ? 0 : job.ended === null ? 1 : 2);
  jobs.sort((a, b) => rank(a) - rank(b) || b.job - a.job);
  const addressed = new URLSearchParams(location.search).get("job");
  chosenJob = addressed ?? (jobs.find((job) => job.job === chosenJob) ?? jobs[0])?.job ?? null;
  fillQueue(jobs);
}

const fillHistory = pagedTable(byId("history"), 5, {
  Attempt: (entry) => entry.attempt,
  Began: (entry) => date(entry.date),
  "From step": (entry) => count(entry.from_step),
  Workers: (entry) => entry.workers,
  Because: (entry) => entry.cause,
});

function outlookOf(job) {
  if (job.state === "paused" && !job.waits) return `It waits for \`millrace resume ${job.job}\`.`;
  if (job.state === "paused" || job.state === "recovering") return "It will go on by itself.";
  return job.state === "queued" ? "It will start by itself." : "";
}

function showJob(job) {
  const save = job.last_save, restart = job.history.at(-1);
  const time = (value) => `${Number(value.toPrecision(5))} ${job.units.time}`;
  const slow = job.stragglers.map(
    ({ node, resource, slowdown }) => `${node} (${resource}, ${rounded(slowdown)} times slower)`);
  const facts = {
    State: element("span", {}, state(job.state), job.reason && `: ${job.reason}`),
    Next: outlookOf(job),
    User: job.user,
    Progress: element("span", {}, element("progress", { value: job.progress }),
                      ` ${Math.floor(100 * job.progress)}%, at step ${count(job.step)}`),
    "Time left": timeLeft(job),
    "Last restart": job.history.length > 1 && `${date(restart.date)}: ${restart.cause}`,
    Time: `${time(job.time)}, of which ${time(job.saved_time)} is saved`,
    "Ends at": job.end.steps ? `step ${count(job.end.steps)}` : time(job.end.end_time),
    Averages: job.statistics?.verdict,
    Layout: job.layout && `${job.layout.join(" × ")} pencils, ${job.pressure}, ${job.scheme}`,
    Precision: job.precision,
    Machines: job.nodes.join(", "),
    Spares: job.spares.join(", "),
    "A step takes": duration(job.seconds_per_step),
    "Last save": save ? `step ${count(save.step)} at ${date(save.date)}, ` +
                        `${size(save.bytes)} in ${duration(save.seconds)}` : job.ended === null ? "none yet" : "none",
    Protection: job.protection?.text,
    "Kept copy": job.kept && `step ${count(job.kept.step)}, ${duration(Math.max(job.kept.age_seconds, 1))} old, ` +
                             `in ${job.kept.place}`,
    Stragglers: slow.join("; "),
    Warnings: job.warnings.join("; "),
  };
  fill(byId("job-title"), `Job ${job.job}: ${job.name}`);
  fill(byId("job-facts"), ...Object.entries(facts).filter(([, text]) => text)
    .flatMap(([name, text]) => [element("dt", { "data-key": name }, name), element("dd", { "data-key": name }, text)]));
  const takeovers = job.takeovers.map(({ came, went, step, cause, ...rest }) => ({
    ...rest, from_step: step, cause: `${came.join(", ")} took over from ${went.join(", ")}: ${cause}` }));
  fillHistory([...job.history, ...takeovers].sort((a, b) => b.date - a.date));
}

function showAgeOfPlots({ step }) {
  const sentences = [];
  if (!plotted.date && !plotted.failure) {
    sentences.push("Drawing…");
  } else if (plotted.date) {
    const age = duration(Math.max(1, Math.round((Date.now() - plotted.date) / 1000)));
    const rest = plotted.saved_step > 0 ? `, and the rest is of the save at step ${count(plotted.saved_step)}` : "";
    sentences.push(`Curves in time reach step ${count(plotted.step)}${rest}.`);
    if (plotted.step !== step) sentences.push(`They were drawn ${age} ago, and the job is now at step ${count(step)}.`);
  }
  const { failure } = plotted;
  if (failure) sentences.push(`They cannot be brought up to date: ${failure}.`);
  byId("plots-age").className = failure ? "stale-plots" : "note";
  fill(byId("plots-age"), sentences.join(" "));
}

async function showPlots(status) {
  const { job, step, saved_step } = status;
  if (plotted.job !== job) {
    plotted = { job, took: [0] };
    fill(byId("plots"));
  }
  showAgeOfPlots(status);
  const own = plotted;
  const unchanged = own.step === step && own.saved_step === saved_step && !own.failure;
  if (own.is_asking || unchanged || Date.now() < own.due) return;
  own.is_asking = true;
  const began = Date.now();
  try {
    const plots = await ask(`jobs/${encodeURIComponent(job)}/plots`, PLOT_PATIENCE_MS);
    if (own !== plotted) return;
    drawPlots(byId("plots"), plots);
    // The least is the work that it takes. Any more was spent waiting, as for a frozen worker.
    own.took = [...own.took, Date.now() - began].slice(-3);
    const rest = Math.max(PLOT_REFRESH_MS, PLOT_REST_PER_WORK * Math.min(...own.took));
    Object.assign(own, { step, saved_step, date: began, due: Date.now() + rest, failure: null });
  } catch (failure) {
    Object.assign(own, { due: Date.now() + PLOT_REFRESH_MS, failure: failure.error ?? "the coordinator does not answer" });
  }
  own.is_asking = false;
  if (own === plotted) showAgeOfPlots(status);
}

const fillMachines = pagedTable(byId("machines"), 20, {
  Name: (node) => node.name,
  State: (node) => state(node.state),
  Role: (node) => (node.leader ? "coordinator, leading" : node.role),
  Rack: (node) => node.rack,
  Job: (node) => jobLink(node.job),
  Build: (node) => node.build,
  "Free disk": (node) => size(node.free_disk_bytes),
  Note: (node) => [node.slow && `slow ${node.slow}`, node.damaged && "had damaged data", node.note]
    .filter(Boolean).join("; "),
});

// Every worker has a tile. The table has the coordinators, and then those in trouble first.
function showMachines(nodes) {
  const condition = (node) => (node.slow && node.state !== "down" ? "slow" : node.state);
  const isWell = (node) =>
    ["idle", "busy"].includes(condition(node)) && !node.damaged && !node.strikes;
  const rank = (node) => (node.role === "coordinator" ? 0 : isWell(node) ? 2 : 1);
  const { compare } = new Intl.Collator("en", { numeric: true });
  nodes.sort((a, b) => compare(a.name, b.name));
  const workers = nodes.filter((node) => node.role === "worker");
  fill(byId("tiles"), ...workers.map((node) =>
    element("div", { "data-state": condition(node), title: `${node.name}: ${condition(node)}` })));
  fillMachines(nodes.sort((a, b) => rank(a) - rank(b)));
  const counts = new Map();
  for (const node of workers) counts.set(condition(node), (counts.get(condition(node)) ?? 0) + 1);
  const parts = [...counts].map(([name, number]) => `${count(number)} ${name}`);
  const coordinators = nodes.filter((node) => node.role === "coordinator");
  const ailing = coordinators.filter((node) => node.state !== "up");
  fill(byId("summary"), `Workers: ${parts.join(", ") || "none"}. `,
       `Coordinators: ${coordinators.length - ailing.length} of ${coordinators.length} up`,
       ...ailing.flatMap((node) => [`, ${node.name} `, state(node.state)]));
  sessionStorage.origins = JSON.stringify(coordinators.map((node) => `https://${node.address}`));
  sessionStorage.coordinators = JSON.stringify(coordinators.map((node) => node.name));
}

const fillUsage = pagedTable(byId("usage"), 50, {
  User: (user) => user.user,
  "Machine-hours": (user) => rounded(user.machine_hours),
  "Workers now": (user) => count(user.workers),
  Running: (user) => count(user.running),
  Queued: (user) => count(user.queued),
});

// The page tries the coordinators in turn. One that is silent does not erase what another has said.
function causeOf(failure) {
  failures.delete(origin);
  failures.set(origin, failure.error);
  const said = [...failures.values()].filter(Boolean).at(-1);
  if (said) return said;
  const names = JSON.parse(sessionStorage.coordinators ?? "[]");
  if (names.length === 0 || failures.size < names.length) return "the coordinator does not answer";
  const needed = names.length > 1 ? `${Math.floor(names.length / 2) + 1} of ` : "";
  return `no coordinator answers this browser; if they are down, start ${needed}${names.join(", ")}`;
}

// The links are for a browser that has accepted only this coordinator's certificate.
function showFailure(failure) {
  const why = causeOf(failure);
  if (failure.status === 401) sessionStorage.removeItem("token");
  else if (!failure.behind) turnToNextCoordinator();
  const links = failure.status ? [] : otherOrigins().flatMap((other) =>
    [" ", element("a", { href: `${other}/${location.search}#${sessionStorage.token}` }, `Open ${other}`)]);
  const advice = sessionStorage.token ? " What is shown may be out of date; the page keeps trying." : "";
  fill(byId("notice"), why[0].toUpperCase(), why.slice(1), ".", advice, ...links);
}

async function showChosenJob(jobs) {
  const job = chosenJob;
  const exists = jobs.some((listed) => listed.job === job);
  const status = exists && (await ask(`jobs/${encodeURIComponent(job)}`));
  if (job !== chosenJob) return;
  byId("job").hidden = job === null;
  for (const part of byId("job").children) part.hidden = !exists && part.id !== "job-title";
  if (!exists) return fill(byId("job-title"), `There is no job ${job}`);
  showJob(status);
  showPlots(status);
}

async function refresh() {
  const main = document.querySelector("main");
  if (sessionStorage.token) {
    try {
      const [jobs, nodes, users, self] =
        await Promise.all(["jobs", "nodes", "usage", "user"].map((path) => ask(path)));
      fill(byId("user"), self.name);
      showQueue(jobs, self.name);
      showMachines(nodes);
      fillUsage(users);
      await showChosenJob(jobs);
      main.hidden = document.querySelector("nav").hidden = false;
      byId("notice").hidden = true;
      failures.clear();
    } catch (failure) {
      showFailure(failure);
      byId("notice").hidden = false;
    }
  }
  main.classList.toggle("stale", !byId("notice").hidden);
  byId("summary").hidden = !byId("notice").hidden;
  byId("signed-in").hidden = !sessionStorage.token || !byId("user").textContent;
  byId("sign-in").hidden = Boolean(sessionStorage.token);
}

async function followAddress() {
  await refresh();
  if (new URLSearchParams(location.search).has("job")) byId("job").scrollIntoView();
}

async function keepRefreshing() {
  await followAddress();
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    if (!document.hidden) await refresh();
  }
}

// A browser never sends the fragment, and it is taken out of the address at once.
if (location.hash.length > 1) {
  sessionStorage.token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname + location.search);
}
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = encodeURIComponent(byId("token").value.trim());
  followAddress();
});
byId("sign-out").addEventListener("click", () => {
  sessionStorage.clear();
  location.reload();
});
document.querySelector("nav").addEventListener("click", ({ target }) => byId(target.value)?.scrollIntoView());
document.querySelector("main").addEventListener("click", (event) => {
  if (event.target.tagName !== "A" || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  history.pushState(null, "", event.target.href);
  followAddress();
});
addEventListener("popstate", followAddress);
keepRefreshing();
