// A map on which she picks countries. No proof uses its outlines, which tools/outlines/page.py writes.

const [WIDTH, HEIGHT] = [3600, 1800];
const MOST_ZOOM = 16;
/** A press that moves further is a drag, and picks nothing. */
const CLICK_PIXELS = 4;

/**
 * @template {keyof SVGElementTagNameMap} K
 * @param {K} tag
 */
const shape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);

export class CountryMap {
  centre = { x: WIDTH / 2, y: HEIGHT / 2 };
  zoom = 1;
  dragged = 0;
  chosen = shape("g");

  /**
   * @param {SVGSVGElement} svg
   * @param {Record<string, string>} outlines By country, each territory after the country that it belongs to.
   * @param {Record<string, string>} names
   * @param {(code: string) => void} pick
   */
  constructor(svg, outlines, names, pick) {
    this.svg = svg;
    this.draw = (/** @type {string} */ code) => {
      const [path, title] = [shape("path"), shape("title")];
      title.textContent = names[code];
      path.append(title);
      path.setAttribute("d", outlines[code] ?? "");
      path.dataset.code = code;
      path.onclick = () => this.dragged > CLICK_PIXELS || pick(code);
      return path;
    };
    this.chosen.classList.add("chosen");
    svg.append(...Object.keys(outlines).filter((code) => code in names).map(this.draw), this.chosen);
    svg.onpointerdown = () => (this.dragged = 0);
    svg.onpointermove = (event) => {
      if (event.buttons !== 1) return;
      const scale = WIDTH / this.zoom / svg.clientWidth;
      this.dragged += Math.hypot(event.movementX, event.movementY);
      this.centre = { x: this.centre.x - event.movementX * scale, y: this.centre.y - event.movementY * scale };
      this.magnify(1);
    };
    this.magnify(1);
  }

  /** @param {number} factor */
  magnify(factor) {
    this.zoom = Math.min(MOST_ZOOM, Math.max(1, this.zoom * factor));
    const [width, height] = [WIDTH / this.zoom, HEIGHT / this.zoom];
    const left = Math.min(WIDTH - width, Math.max(0, this.centre.x - width / 2));
    const top = Math.min(HEIGHT - height, Math.max(0, this.centre.y - height / 2));
    this.centre = { x: left + width / 2, y: top + height / 2 };
    this.svg.setAttribute("viewBox", `${left} ${top} ${width} ${height}`);
  }

  /** @param {string[]} codes */
  show(codes) {
    this.chosen.replaceChildren(...codes.map(this.draw));
  }
}
