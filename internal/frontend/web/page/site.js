// What the page knows of the site, and how far it can be trusted. The types
// mirror those of the Go files.

/**
 * @typedef {{id: number, task?: string, name: string, user: string, account: string, state: string, where: string,
 *   limit: number, submitted: number, start: number, reason: string, comment?: string, choices?: string, likely?: number, latest?: number,
 *   silent?: string, last_word?: number, ends?: number[], limits?: number[], marks?: string[], reservation?: string, stopping?: boolean, stops?: number}} Row
 * @typedef {Row & {from: Scheduler, text?: string}} Job
 * @typedef {{version: number, age: number, life: number, error: string, refused: boolean, barred: boolean}} Freshness
 * @typedef {{nodes?: number, busy?: number, down?: number, attributes?: {slices?: number}}} NodeClass
 * @typedef {{offset: number, round_trip: number, leader?: number, term?: number, queued?: number,
 *   running?: number, held?: number, classes?: NodeClass[], warnings?: string[], unconfined?: string[]}} Health
 * @typedef {{label: string, count: number, from: number, until: number}} Closure
 * @typedef {{name: string, account: string, where: string, slots: {from: number, until: number, lack: string}[]}} Reservation
 * @typedef {{name: string, trouble: string, clusters?: {name: string, nodes: number}[]}} Partner
 * @typedef {{drained: number, closed: Closure[] | null, reserved?: Reservation[], partners?: Partner[], unfit: string[] | null}} Upkeep
 * @typedef {{name: string, health: Health, heard: Freshness, listing: Freshness, upkeep: Upkeep}} Told
 */

const PERIOD_MS = 1000;
const TIMEOUT_MS = 5000;

/** How far the browser's wall clock was ahead of its steady one when last read, and all that it has ever gained. */
const wall = { ahead: 0, gained: 0 };

/**
 * The clock that data ages by. It never goes back. The browser's steady clock may stop while the
 * machine sleeps, so a jump of the wall clock forward counts too.
 */
export function seconds() {
  const steady = performance.now() / 1000;
  const jump = Date.now() / 1000 - steady - wall.ahead;
  if (Math.abs(jump) > 1) Object.assign(wall, { ahead: wall.ahead + jump, gained: wall.gained + Math.max(0, jump) });
  return steady + wall.gained;
}

/** A refusal by `tutti web`, as opposed to its silence. */
export class Refusal extends Error {
  /** @param {string} message @param {number} status */
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

/** @param {string} path @param {number} timeout */
export async function get(path, timeout = TIMEOUT_MS) {
  const response = await fetch(path, { signal: AbortSignal.timeout(timeout) });
  if (!response.ok) throw new Refusal((await response.text()).trim(), response.status);
  return response.json();
}

/** Each piece's cluster, nodes and time limit. @param {Pick<Row, "where" | "limit" | "limits">} job */
export const piecesOf = (job) => job.where.split("+").map((piece) => piece.split(":"))
  .map(([name, nodes], i) => ({ name, nodes: Number(nodes), limit: job.limits?.[i] ?? job.limit }));

/** The parent also has the ordinary jobs that have a choice. @param {Row} job */
export const isWorkflow = (job) => job.where.includes("+");

/** A job that has been told to stop is shown so for as long as it has its nodes. @param {Row} job */
export const stateOf = (job) => (job.stopping ? "stopping" : job.state);

/** The id by which the commands name a job. @param {Row} job */
export const labelOf = (job) => job.task ?? `${job.id}`;

/** The parent, or one cluster. */
export class Scheduler {
  /** @type {Job[]} */
  jobs = [];
  /** The listing that jobs came from, and when it was asked for, on this browser's clock. */
  listed = { version: 0, at: 0 };
  loading = false;
  heardAt = 0;

  /** @param {Told} told */
  constructor(told) {
    this.told = told;
  }

  /** Adds up one count over the node classes. @param {"nodes" | "busy" | "down"} key */
  total(key) {
    return (this.told.health.classes ?? []).reduce((sum, each) => sum + (each[key] ?? 0), 0);
  }

  /** Whether its status is current. */
  get heard() {
    const { heard } = this.told;
    return !site.lost && !heard.error && seconds() - this.heardAt < heard.life;
  }

  /** Whether its jobs are current. Age alone ends that, so no failure has to be noticed. */
  get current() {
    const { listing } = this.told;
    return this.heard && !listing.error && seconds() - this.listed.at < listing.life;
  }

  /** Why it is not current, or "" if an answer is only awaited. */
  get fault() {
    const failed = [this.told.heard, this.told.listing].find((each) => each.error);
    return !failed ? "" : failed.refused ? failed.error : `${this.title} does not answer`;
  }

  /** Its fault, in a word or two. @returns {string} */
  get trouble() {
    return !this.fault || site.lost ? "" : site.barred ? "credential refused" : "unreachable";
  }

  get title() {
    return this === site.schedulers[0] ? "the parent scheduler" : this.told.name;
  }
}

/** A partner's cluster. All that is known of it comes with the parent's listing. */
export class Remote extends Scheduler {
  /** @param {Scheduler} parent @param {Partner} partner @param {{name: string, nodes: number}} cluster */
  constructor(parent, partner, { name, nodes }) {
    const { health, heard, listing } = parent.told;
    const upkeep = { drained: 0, closed: null, unfit: null };
    super({ name, health: { ...health, classes: [{ nodes }] }, heard: { ...heard, error: heard.error || partner.trouble }, listing, upkeep });
    this.partner = partner;
    this.heardAt = parent.heardAt;
    this.listed = partner.trouble ? this.listed : parent.listed;
  }

  /** @override */
  get trouble() {
    return site.schedulers[0].current ? this.partner.trouble : "";
  }
}

/** The site's own clusters, and then its partners'. @returns {Scheduler[]} */
export function allClusters() {
  const [parent, ...own] = site.schedulers;
  const partners = parent?.told.upkeep.partners ?? [];
  return own.concat(partners.flatMap((partner) => (partner.clusters ?? []).map((cluster) => new Remote(parent, partner, cluster))));
}

export const site = {
  user: "",
  /** The parent comes first. @type {Scheduler[]} */
  schedulers: [],
  /** Whether `tutti web` failed to answer last time. */
  lost: false,
  /** Why the site refuses the credential, if it does. */
  barred: "",
  /** Site time minus seconds(). */
  offset: 0,
  /** Counts changes to any scheduler's jobs. */
  version: 0,
  now: () => seconds() + site.offset,
};

/** @param {Scheduler} scheduler @param {number} asked @param {() => void} changed */
async function load(scheduler, asked, changed) {
  const { name, listing } = scheduler.told;
  if (scheduler.loading || listing.version === scheduler.listed.version) return;
  scheduler.loading = true;
  try {
    /** @type {Job[]} */
    const jobs = await get(`jobs/${encodeURIComponent(name)}`, 60_000);
    const listedAt = asked - listing.age + site.offset;
    for (const job of jobs) {
      job.from = scheduler;
      // Agents enforce limits by themselves, and a scheduler hears only of the end.
      job.stopping ||= job.state === "running" && (job.stops ?? Infinity) < listedAt;
    }
    scheduler.jobs = jobs;
    scheduler.listed = { version: listing.version, at: asked - listing.age };
    site.version++;
  } catch {
    // The next poll tries again, and meanwhile the old listing ages.
  }
  scheduler.loading = false;
  changed();
}

/** @param {() => void} changed */
async function poll(changed) {
  const asked = seconds();
  /** @type {{user: string, now: number, schedulers: Told[]} | null} */
  const overview = await get("overview").catch(() => null);
  site.lost = !overview;
  if (!overview) return;
  site.user = overview.user;
  site.barred = overview.schedulers.flatMap((told) => [told.heard, told.listing]).find((each) => each.barred)?.error ?? "";
  overview.schedulers.forEach((told, i) => {
    const scheduler = (site.schedulers[i] ??= new Scheduler(told));
    scheduler.told = told;
    scheduler.heardAt = told.heard.version ? asked - told.heard.age : 0;
    load(scheduler, asked, changed);
  });
  const witness = site.schedulers.find((each) => each.heard);
  site.offset = overview.now + (witness?.told.health.offset ?? 0) - seconds();
}

/** Keeps the site up to date for as long as the page can be seen. @param {() => void} changed */
export async function follow(changed) {
  for (;;) {
    if (document.hidden) {
      await new Promise((wake) => document.addEventListener("visibilitychange", wake, { once: true }));
      continue;
    }
    await poll(changed);
    changed();
    await new Promise((wake) => setTimeout(wake, PERIOD_MS));
  }
}
