// Keeps the page up to date.

const POLL_MS = 400;
const POLL_MS_A_RING = 50; // So a page costs a coordinator the same, however large its pool.

let model = null;
let pool = ""; // The one that is shown. With none, the gateway describes its own.
let pollMs = POLL_MS;

function showState(text, tone, problem = "") {
  Object.assign(byId("state"), { textContent: text, className: `pill ${tone}` });
  Object.assign(byId("problem"), { textContent: problem, hidden: !problem });
}

function chosenRing(rings) {
  const menu = byId("ring-choice");
  setChoices(menu, rings.map(({ ring }) => [ring, `ring ${ring}`]));
  menu.hidden = rings.length < 2;
  return rings[menu.selectedIndex];
}

function ofChosenPool(status) {
  const menu = byId("pool-choice");
  const { id } = status.pools.find((each) => each.is_named) ?? status.pools[0] ?? { id: null };
  setChoices(menu, status.all_pools.map((each) => [each, `pool ${each}`]));
  Object.assign(menu, { hidden: status.all_pools.length < 2 }, !pool && { value: id });
  const isOurs = (each) => !each.pool || each.pool === id;
  return { ...status, rings: status.rings.filter(isOurs), nodes: status.nodes.filter(isOurs) };
}

function show(status) {
  pollMs = Math.max(POLL_MS, POLL_MS_A_RING * status.rings.length);
  const ring = chosenRing(status.rings);
  if (status.ready) showState("serving", "serving");
  else showState("not serving", "down", `Not serving: ${status.problem}`);
  showEmulation(status, ring);
  sample(status);
  drawRing(status, ring);
  drawThroughput();
  drawFigures(status, ring?.report);
}

async function refresh() {
  if (!model) {
    model = (await fetchJson("v1/models")).data[0].id;
    byId("model").textContent = model;
    showSnippet(model);
  }
  // A tenant may chat and race. The rest takes an operator's key.
  const status = await fetchJson(`status?pool=${pool}`).catch((error) => (error.status === 403 ? null : Promise.reject(error)));
  document.body.classList.toggle("tenant", !status);
  if (status) show(ofChosenPool(status));
  else showState("", "");
}

async function poll() {
  try {
    if (!byId("key-dialog").open) await refresh();
  } catch (error) {
    if (error.status === 404) pool = ""; // It has ended.
    showState("no answer", "down", error.status === 401 ? "" : `The gateway does not answer: ${error.message}`);
  } finally {
    setTimeout(poll, pollMs);
  }
}

byId("race").onsubmit = (event) => {
  event.preventDefault();
  race(event.target.elements);
};
byId("pool-choice").onchange = (event) => (pool = event.target.value);
byId("change-key").onclick = askForKey;
drawTimeline([], 0);
poll();
pollTenants();
