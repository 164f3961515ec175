const SUSPENSION_MS = 5000;

/** Selects the storage node for each attempt. A node is identified by the origin of its URL. */
export class NodeSelector {
  readonly #seeds: readonly string[];
  #members: readonly string[];
  readonly #suspensionEndByNode = new Map<string, number>();
  #turn = Math.floor(Math.random() * 1000);

  constructor(seeds: readonly string[]) {
    this.#seeds = seeds;
    this.#members = seeds;
  }

  get nodeCount(): number {
    return this.#members.length;
  }

  setMembers(members: readonly string[]): void {
    this.#members = members;
  }

  /** Prefers members to seeds, and another node to `previous`. If all are suspended, takes the earliest. */
  selectNode(previous?: string): string {
    const now = performance.now();
    const getEnd = (node: string) => this.#suspensionEndByNode.get(node) ?? 0;
    const all = [...this.#members, ...this.#seeds];
    const candidates = [
      this.#members.filter((node) => getEnd(node) <= now && node !== previous),
      all.filter((node) => getEnd(node) <= now),
    ].find((nodes) => nodes.length > 0);
    const selected =
      candidates?.[this.#turn++ % candidates.length] ??
      all.reduce((first, second) => (getEnd(first) <= getEnd(second) ? first : second));
    if (this.#suspensionEndByNode.has(selected)) {
      // Only this attempt probes a node that may still hang.
      this.recordFailure(selected);
    }
    return selected;
  }

  recordFailure(node: string): void {
    this.#suspensionEndByNode.set(node, performance.now() + SUSPENSION_MS);
  }

  recordResponse(node: string): void {
    this.#suspensionEndByNode.delete(node);
  }
}
