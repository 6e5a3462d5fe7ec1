// Keeps the page up to date.

const POLL_MS = 400;

function showState(text, tone) {
  Object.assign(byId("state"), { textContent: text, className: `pill ${tone}` });
}

function chosenRing(rings) {
  const menu = byId("ring-choice");
  const names = rings.map(({ ring }) => `ring ${ring}`);
  if (String(names) !== String([...menu.options].map((option) => option.value))) {
    menu.replaceChildren(...names.map((name) => html("option", {}, name)));
  }
  menu.hidden = rings.length < 2;
  return rings[menu.selectedIndex];
}

function show(status) {
  const ring = chosenRing(status.rings);
  byId("model").textContent = status.model;
  showState(...(status.ready ? ["serving", "serving"] : ["not serving", "down"]));
  sample(status);
  drawRing(status, ring);
  drawThroughput();
  drawFigures(status, ring?.report);
}

async function poll() {
  try {
    if (!byId("key-dialog").open) await fetchStatus().then(show, () => showState("no answer", "down"));
  } finally {
    setTimeout(poll, POLL_MS);
  }
}

byId("race").onsubmit = (event) => {
  event.preventDefault();
  race(event.target.elements);
};
drawTimeline([], 0);
poll();
