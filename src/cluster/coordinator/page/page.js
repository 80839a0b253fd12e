// Polls the API and shows it. Text from the cluster only ever becomes text nodes.
"use strict";

const REFRESH_MS = 2000;
const PLOT_REFRESH_MS = 10000;
const PATIENCE_MS = 5000;
const PLOT_PATIENCE_MS = 60000;
const MOST_WORDS = 16; // of a search

let user = null; // who is signed in, once the cluster has said
let chosenJob = null;
// Of the figures on show: their `job`, its `step` and `saved_step` in them, the `verdict` that it then
// had, their `statistics` and `date`, when more are `due`, any `failure`, and whether one `is_asking`.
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

// Adds a table to `parent`, which can be searched and paged through if it has more than `limit` items.
// It gives the function that brings it up to date. `source` takes the `search`, `offset` and `limit`,
// and gives that page's `items`, how many are `matching`, and the `total`.
function pagedTable(parent, limit, columns, source) {
  let offset = 0, asked = 0, drawn = 0;
  const search = element("input", { type: "search", placeholder: "Search", "aria-label": "Search" });
  const [back, on] = ["Previous", "Next"].map((label) => element("button", {}, label));
  const place = element("span", { class: "note" });
  const pager = element("div", { class: "pager" }, search, back, on, place);
  const holder = element("div", { class: "table" });
  parent.append(pager, holder);

  const names = Object.keys(columns);
  const row = (tag, cells) => element("tr", { "data-key": cells[0].textContent ?? cells[0] },
    ...cells.map((cell, index) => element(tag, { "data-column": names[index] }, cell)));
  async function draw() {
    const turn = ++asked, first = offset, words = search.value.trim().split(/\s+/).slice(0, MOST_WORDS).join(" ");
    const { items, matching, total } = await source({ search: words, offset: first, limit });
    if (turn < drawn) return; // a later answer has overtaken this one
    drawn = turn;
    if (first > 0 && first >= matching) return turnTo(limit * (Math.ceil(matching / limit) - 1));
    pager.hidden = total <= limit && !words;
    back.disabled = first === 0;
    on.disabled = first + limit >= matching;
    place.textContent = matching ? `${count(first + 1)} to ${count(Math.min(first + limit, matching))} of ${count(matching)}` : "";
    fill(holder, items.length === 0
      ? element("p", { class: "note" }, words ? "Nothing matches." : "Nothing yet.")
      : element("table", {}, row("th", names), ...items.map((item) => row("td", cellsOf(item, columns)))));
  }
  function turnTo(index) {
    offset = Math.max(index, 0);
    return draw().catch(() => {}); // the next refresh says what is wrong
  }
  search.addEventListener("input", () => turnTo(0));
  back.addEventListener("click", () => turnTo(offset - limit));
  on.addEventListener("click", () => turnTo(offset + limit));
  return draw;
}

const cellsOf = (item, columns) => Object.values(columns).map((column) => column(item) ?? "");
const sum = (values) => values.reduce((total, value) => total + value, 0);

// The same for a list that the page has whole. It gives the function that takes the list.
function wholeTable(parent, limit, columns) {
  let all = [];
  const textOf = (item) => cellsOf(item, columns).map((cell) => cell.textContent ?? cell).join(" ").toLowerCase();
  const draw = pagedTable(parent, limit, columns, ({ search, offset }) => {
    const found = all.filter((item) => search.toLowerCase().split(" ").every((word) => textOf(item).includes(word)));
    return { items: found.slice(offset, offset + limit), matching: found.length, total: all.length };
  });
  return (items) => { all = items; draw(); };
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

const timeLeft = (job) => (job.ended !== null || job.seconds_left === null ? ""
  : duration(job.seconds_left) + (job.end.until_converged ? " at most" : ""));
const date = (seconds) => new Date(1000 * seconds).toLocaleString();
const jobLink = (job) =>
  job && element("a", { href: `?job=${encodeURIComponent(job)}`, "aria-current": job === chosenJob }, job);

// With `relay`, a coordinator that does not lead asks the one that does.
async function ask(path, parameters = {}, patience = PATIENCE_MS) {
  const query = Object.entries(parameters).map(([name, value]) => `&${name}=${encodeURIComponent(value)}`);
  const response = await fetch(`${origin}/v1/${path}?relay${query.join("")}`, {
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

const showQueue = pagedTable(byId("queue"), 10, {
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
}, async (page) => {
  const { jobs, matching, counts } = await ask("queue", { ...page, first: user });
  chosenJob ??= jobs[0]?.job ?? null;
  return { items: jobs, matching, total: sum(Object.values(counts)) };
});

const fillHistory = wholeTable(byId("history"), 5, {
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

const someOf = (names, all, separator = ", ") =>
  names.join(separator) + (all > names.length ? ` and ${count(all - names.length)} more` : "");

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
    Averages: (job.statistics?.outdated && plotted.job === job.job && plotted.statistics || job.statistics)?.verdict,
    Layout: job.layout && `${job.layout.join(" × ")} pencils, ${job.pressure}, ${job.scheme}`,
    Precision: job.precision,
    Machines: someOf([...new Set(job.nodes)], job.workers),
    Spares: someOf(job.spares, job.spare_workers),
    "A step takes": duration(job.seconds_per_step),
    "Its pace": job.step_breakdown?.verdict,
    "Last save": save ? `step ${count(save.step)} at ${date(save.date)}, ` +
                        `${size(save.bytes)} in ${duration(save.seconds)}` : job.ended === null ? "none yet" : "none",
    "Last hour": job.last_hour && ["computing", "saves", "losses", "waiting"]
      .map((part) => `${(100 * job.last_hour[part]).toFixed(1)}% ${part}`).join(", "),
    Protection: job.protection?.text,
    "Kept copy": job.kept && `step ${count(job.kept.step)}, ${duration(Math.max(job.kept.age_seconds, 1))} old, ` +
                             `in ${job.kept.place}`,
    Stragglers: someOf(slow, job.slow_workers, "; "),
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
    plotted = { job };
    fill(byId("plots"));
  }
  showAgeOfPlots(status);
  const own = plotted;
  const unchanged = own.step === step && own.saved_step === saved_step && !own.failure;
  // Their note repeats the verdict, which depends on the job's end.
  const verdict = JSON.stringify([status.statistics?.verdict, status.end]);
  if (own.verdict !== verdict) byId("plots").querySelector(":scope > p")?.remove();
  if (own.is_asking || (own.verdict === verdict && (unchanged || Date.now() < own.due))) return;
  Object.assign(own, { is_asking: true, verdict });
  const began = Date.now();
  try {
    const plots = await ask(`jobs/${encodeURIComponent(job)}/plots`, {}, PLOT_PATIENCE_MS);
    if (own !== plotted) return;
    drawPlots(byId("plots"), plots);
    own.statistics = plots.statistics;
    Object.assign(own, { step, saved_step, date: began, due: Date.now() + PLOT_REFRESH_MS, failure: null });
  } catch (failure) {
    Object.assign(own, { due: Date.now() + PLOT_REFRESH_MS, failure: failure.error ?? "the coordinator does not answer" });
  }
  own.is_asking = false;
  if (own === plotted) showAgeOfPlots(status);
}

const showMachines = pagedTable(byId("machines"), 20, {
  Name: (node) => node.name,
  State: (node) => element("span", {}, state(node.state), ...(node.slow ? [", ", state("slow")] : [])),
  Role: (node) => (node.leader ? "coordinator, leading" : node.role),
  Rack: (node) => node.rack,
  Job: (node) => jobLink(node.job),
  Build: (node) => node.build,
  "Free disk": (node) => size(node.free_disk_bytes),
  Note: (node) => [node.slow && `slow ${node.slow}`, node.damaged && "had damaged data", node.note]
    .filter(Boolean).join("; "),
}, async (page) => {
  const { nodes, matching, coordinators, counts: { slow, ...states } } = await ask("machines", page);
  showSummary(Object.entries(states), slow, coordinators);
  return { items: nodes, matching, total: sum(Object.values(states)) };
});

function showSummary(counts, slow, coordinators) {
  const parts = counts.map(([name, number]) => `${count(number)} ${name}`);
  fill(byId("shares"), ...counts.map(([name, number], index) =>
    element("div", { "data-state": name, title: parts[index], style: `flex-grow: ${number}` })));
  const ailing = coordinators.filter((node) => node.state !== "up");
  fill(byId("summary"), `Workers: ${parts.join(", ") || "none"}${slow ? `; ${count(slow)} slow` : ""}. `,
       `Coordinators: ${coordinators.length - ailing.length} of ${coordinators.length} up`,
       ...ailing.flatMap((node) => [`, ${node.name} `, state(node.state)]));
  sessionStorage.origins = JSON.stringify(coordinators.map((node) => `https://${node.address}`));
  sessionStorage.coordinators = JSON.stringify(coordinators.map((node) => node.name));
}

const fillUsage = wholeTable(byId("usage"), 50, {
  User: (use) => use.user,
  "Machine-hours": (use) => rounded(use.machine_hours),
  "Workers now": (use) => count(use.workers),
  Running: (use) => count(use.running),
  Queued: (use) => count(use.queued),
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

function forgetUser() {
  sessionStorage.removeItem("token");
  document.querySelector("main").hidden = document.querySelector("nav").hidden = true;
}

// The links are for a browser that has accepted only this coordinator's certificate.
function showFailure(failure) {
  const why = causeOf(failure);
  if (failure.status === 401) forgetUser();
  else if (!failure.behind) turnToNextCoordinator();
  const links = failure.status ? [] : otherOrigins().flatMap((other) =>
    [" ", element("a", { href: `${other}/${location.search}#${sessionStorage.token}` }, `Open ${other}`)]);
  const advice = sessionStorage.token ? " What is shown may be out of date; the page keeps trying." : "";
  fill(byId("notice"), why[0].toUpperCase(), why.slice(1), ".", advice, ...links);
}

async function statusOf(job) {
  try {
    return await ask(`jobs/${encodeURIComponent(job)}`, { brief: "" });
  } catch (failure) {
    if (failure.status !== 404) throw failure;
  }
}

const addressedJob = () => new URLSearchParams(location.search).get("job");
const addressedPart = () => byId(location.hash.slice(1));

async function showChosenJob() {
  const job = chosenJob;
  const status = job !== null && (await statusOf(job)), exists = Boolean(status);
  if (job !== chosenJob) return;
  if (!exists) chosenJob = null;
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
      user ??= (await ask("user")).name;
      fill(byId("user"), user);
      chosenJob = addressedJob() ?? chosenJob;
      await Promise.all([showQueue(), showMachines(), ask("usage").then(fillUsage)]);
      await showChosenJob();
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
  (addressedPart() ?? (addressedJob() === null ? null : byId("job")))?.scrollIntoView();
}

async function keepRefreshing() {
  await followAddress();
  for (;;) {
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MS));
    if (!document.hidden) await refresh();
  }
}

// A browser never sends the fragment, and it is taken out of the address at once.
if (location.hash.length > 1 && !addressedPart()) {
  sessionStorage.token = location.hash.slice(1);
  history.replaceState(null, "", location.pathname + location.search);
}
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.token = encodeURIComponent(byId("token").value.trim());
  user = null;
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
addEventListener("popstate", () => {
  chosenJob = null; // unless the address names one, the queue chooses again
  followAddress();
});
keepRefreshing();
