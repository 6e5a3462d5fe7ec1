// When the cities are emulated, the page says so, and offers to kill a stage.

function showEmulation(status, ring) {
  byId("emulation").hidden = byId("kill").hidden = !status.emulated;
  byId("emulation").textContent = `These cities are emulated, on one machine: ${status.emulated}.`;
  const living = stagesOf(status, ring).filter((node) => node.role === "stage");
  setChoices(byId("kill").elements.node, living.map((node) => [node.name, `stage ${node.stage}, ${node.site}`]));
}

byId("kill").onsubmit = async (event) => {
  event.preventDefault();
  const { node, outcome } = event.target.elements;
  const name = node.value;
  outcome.value = `Killing ${name}…`;
  outcome.value = await call(`fault/kill?node=${encodeURIComponent(name)}`, { method: "POST" }).then(
    () => `${name} was killed. Streams go on once it is replaced, and it comes back as a spare.`,
    (error) => error.message,
  );
};
