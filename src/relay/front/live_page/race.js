// The same request twice at once, with speculation off and on.

let currentRace = new AbortController();

async function race(form) {
  currentRace.abort();
  const { signal } = (currentRace = new AbortController());
  const request = {
    prompt: form.prompt.value,
    max_tokens: form.tokens.valueAsNumber,
    temperature: form.temperature.valueAsNumber,
    seed: Math.floor(Math.random() * 2 ** 32),
    ignore_eos: true,
  };
  const timeline = new Timeline();
  announce("", "");
  plainStreams++;
  try {
    const [off, on] = await Promise.all([
      runLane(byId("lane-off"), { ...request, speculation: "off" }, signal, null).finally(() => plainStreams--),
      runLane(byId("lane-on"), { ...request, trace: true }, signal, timeline),
    ]);
    if (String(off.tokens) !== String(on.tokens)) announce("The outputs differ. That is a bug.", "down");
    else announce(`The same ${on.tokens.length} tokens, ${(off.elapsedS / on.elapsedS).toFixed(1)}× as fast.`, "serving");
  } catch (error) {
    if (!signal.aborted) announce(error.message, "down");
  }
}

async function runLane(lane, request, signal, timeline) {
  const [speed, progress, text] = ["output", "progress", "pre"].map((tag) => lane.querySelector(tag));
  const startedMs = performance.now();
  const result = { tokens: [], elapsedS: 0 };
  speed.value = text.textContent = "";
  progress.value = 0;
  for await (const choice of stream("v1/completions", request, signal)) {
    result.tokens.push(...choice.token_ids);
    result.elapsedS = (performance.now() - startedMs) / 1000;
    speed.value = `${(result.tokens.length / result.elapsedS).toFixed(1)} tokens/s`;
    progress.value = result.tokens.length / request.max_tokens;
    text.append(choice.text);
    text.scrollTop = text.scrollHeight;
    timeline?.add(choice.trace);
  }
  return result;
}

function announce(message, tone) {
  Object.assign(byId("verdict"), { textContent: message, className: tone });
}
