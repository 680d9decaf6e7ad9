// Lays out one lane. A plan counts nodes and names none, so a box's height is
// true, but its place in the lane is only the page's choice.

/**
 * @template T
 * @typedef {{from: number, until: number, nodes: number, whole: boolean, of: T}} Span
 */
/**
 * Rows low to high of a lane, from one time until another.
 * @template T
 * @typedef {{from: number, until: number, low: number, high: number, span: Span<T>}} Box
 */

/** The free rows of a lane, which has no top. */
class Rows {
  /** Disjoint and in order. */
  gaps = [{ low: 0, high: Infinity }];

  /**
   * Takes one run of rows under the ceiling if there is one, or else the lowest rows.
   * @param {number} n @param {number} ceiling
   */
  take(n, ceiling) {
    const taken = [];
    const fit = Math.max(0, this.gaps.findIndex((gap) => Math.min(gap.high, ceiling) - gap.low >= n));
    while (n > 0) {
      const gap = this.gaps[fit];
      const high = Math.min(gap.high, gap.low + n);
      taken.push({ low: gap.low, high });
      n -= high - gap.low;
      if (high === gap.high) this.gaps.splice(fit, 1);
      else gap.low = high;
    }
    return taken;
  }

  /** Takes these very rows. @param {number} low @param {number} high */
  claim(low, high) {
    this.gaps = this.gaps
      .flatMap((gap) => [{ low: gap.low, high: Math.min(gap.high, low) }, { low: Math.max(gap.low, high), high: gap.high }])
      .filter((gap) => gap.low < gap.high);
  }

  /** @param {number} low @param {number} high */
  free(low, high) {
    const i = this.gaps.findIndex((gap) => gap.high >= low);
    const [gap, next] = [this.gaps[i], this.gaps[i + 1]];
    if (gap.high === low && next.low === high) this.gaps.splice(i, 2, { low: gap.low, high: next.high });
    else if (gap.high === low) gap.high = high;
    else if (gap.low === high) gap.low = low;
    else this.gaps.splice(i, 0, { low, high });
  }
}

/**
 * Sweeps through time. Spans that should stay whole hang from the top, and push
 * aside any box in their way. The rest stand on the bottom, and are cut to fit the
 * gaps. All that began before now is placed at now, longest first.
 * @template T
 * @param {Span<T>[]} spans @param {number} height @param {number} now
 */
export function pack(spans, height, now) {
  const [rows, fromTop] = [new Rows(), new Rows()];
  /** @type {Box<T>[]} */
  const boxes = [];
  /** @type {Map<Span<T>, Box<T>[]>} */
  const open = new Map();
  /** @param {Span<T>} span @param {number} from @param {{low: number, high: number}[]} runs */
  const add = (span, from, runs) => runs.map(({ low, high }) => {
    const box = { from, until: span.until, low, high, span };
    boxes.push(box);
    return box;
  });
  /** @param {Span<T>} span @param {number} at */
  const hang = (span, at) => {
    const runs = fromTop.take(span.nodes, height).map(({ low, high }) => ({ low: height - high, high: height - low }));
    /** @param {Box<T>} box */
    const inWay = (box) => runs.some((run) => box.low < run.high && run.low < box.high);
    const pushed = [];
    for (const [other, its] of open) {
      if (other.whole || !its.some(inWay)) continue;
      pushed.push(...its.filter(inWay));
      open.set(other, its.filter((box) => !inWay(box)));
    }
    for (const box of pushed) rows.free(box.low, box.high);
    for (const run of runs) rows.claim(run.low, run.high);
    for (const box of pushed) {
      box.until = at;
      open.get(box.span)?.push(...add(box.span, at, rows.take(box.high - box.low, height)));
    }
    return runs;
  };

  /** @param {Span<T>} span */
  const begins = (span) => Math.max(span.from, now);
  const starts = spans.filter((span) => span.until > begins(span))
    .sort((a, b) => begins(a) - begins(b) || +b.whole - +a.whole || b.until - a.until);
  const ends = starts.slice().sort((a, b) => a.until - b.until);
  let ended = 0;
  for (const span of starts) {
    for (; ends[ended].until <= begins(span); ended++) {
      for (const { low, high } of open.get(ends[ended]) ?? []) {
        if (ends[ended].whole) fromTop.free(height - high, height - low);
        if (high > 0) rows.free(Math.max(low, 0), high);
      }
      open.delete(ends[ended]);
    }
    open.set(span, add(span, span.from, span.whole ? hang(span, begins(span)) : rows.take(span.nodes, height)));
  }
  return boxes;
}
