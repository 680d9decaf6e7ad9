// Packs random plans that fit their lane, and returns the first fault or "".
(async () => {
  const { pack } = await import("./pack.js");
  let seed = 1;
  /** @param {number} n */
  const random = (n) => (seed = (seed * 48271) % 2147483647) % n;
  const [height, length] = [40, 60];
  for (let round = 0; round < 300; round++) {
    const used = Array(length).fill(0);
    const spans = [];
    for (let i = 0; i < 200; i++) {
      const from = random(length - 1);
      const span = { from, until: Math.min(length, from + 1 + random(20)), nodes: 1 + random(12), whole: random(5) === 0, of: i };
      if (used.slice(from, span.until).some((n) => n + span.nodes > height)) continue;
      for (let at = from; at < span.until; at++) used[at] += span.nodes;
      spans.push(span);
    }
    const boxes = pack(spans, height, 5);
    for (let at = 5; at < length; at++) {
      const here = boxes.filter((box) => box.from <= at && at < box.until).sort((a, b) => a.low - b.low);
      if (here.some((box, i) => box.low < (here[i - 1]?.high ?? 0) || box.high > height)) return `round ${round}: boxes collide at ${at}`;
      for (const span of spans) {
        const drawn = here.filter((box) => box.span === span).reduce((sum, box) => sum + box.high - box.low, 0);
        if (drawn !== (span.from <= at && at < span.until ? span.nodes : 0)) return `round ${round}: span ${span.of} is ${drawn} high at ${at}`;
      }
    }
  }
  return "";
})();
