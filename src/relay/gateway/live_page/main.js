// Keeps the page up to date.

const POLL_MS = 400;

let model = null;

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

function show(status) {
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
  const status = await fetchJson("status").catch((error) => (error.status === 403 ? null : Promise.reject(error)));
  document.body.classList.toggle("tenant", !status);
  if (status) show(status);
  else showState("", "");
}

async function poll() {
  try {
    if (!byId("key-dialog").open) await refresh();
  } catch (error) {
    showState("no answer", "down", error.status === 401 ? "" : `The gateway does not answer: ${error.message}`);
  } finally {
    setTimeout(poll, POLL_MS);
  }
}

byId("race").onsubmit = (event) => {
  event.preventDefault();
  race(event.target.elements);
};
byId("change-key").onclick = askForKey;
drawTimeline([], 0);
poll();
