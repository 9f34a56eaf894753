// The map. Each pixel is traced back to its place on Earth, so poles and the antimeridian need no special case.

const EARTH_M = 6_371_000;
const REGION_MARGIN_M = 30_000;
const SHEET_WIDTH = 4096;
const COLOURS = {
  space: [255, 255, 255], sea: [236, 242, 247], land: [250, 248, 240], border: [140, 146, 152],
  forbidden: [232, 140, 128], reach: [130, 180, 240], both: [130, 50, 150],
};

/** @typedef {[number, number, number]} Vector */
/** @typedef {{lat: number, lon: number, radius_m: number}} Disc */

/** @type {(degrees: number) => number} */
const radians = (degrees) => (degrees * Math.PI) / 180;
/** @type {(a: Vector, b: Vector) => number} */
const dot = (a, b) => a[0] * b[0] + a[1] * b[1] + a[2] * b[2];
/** @type {(a: Vector, b: Vector) => Vector} */
const cross = (a, b) => [a[1] * b[2] - a[2] * b[1], a[2] * b[0] - a[0] * b[2], a[0] * b[1] - a[1] * b[0]];
/** @type {(a: Vector, x: number, b: Vector, y: number) => Vector} */
const mix = (a, x, b, y) => [a[0] * x + b[0] * y, a[1] * x + b[1] * y, a[2] * x + b[2] * y];
/** @type {(a: Vector) => Vector} */
const unit = (a) => (Math.hypot(...a) > 1e-9 ? mix(a, 1 / Math.hypot(...a), a, 0) : [0, 1, 0]);
/** @type {(a: Vector, b: Vector) => number} */
const metres = (a, b) => EARTH_M * Math.acos(Math.max(-1, Math.min(1, dot(a, b))));

/** @type {(place: {lat: number, lon: number}) => Vector} */
function vector({ lat, lon }) {
  const ring = Math.cos(radians(lat));
  return [ring * Math.cos(radians(lon)), ring * Math.sin(radians(lon)), Math.sin(radians(lat))];
}

/**
 * Lets `draw` paint the world in degrees, and returns a test of whether it painted a place.
 * @type {(draw: (pen: OffscreenCanvasRenderingContext2D) => void) => (at: Vector) => boolean}
 */
function sheet(draw) {
  const [width, height] = [SHEET_WIDTH, SHEET_WIDTH / 2];
  const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (new OffscreenCanvas(width, height).getContext("2d", { willReadFrequently: true }));
  pen.setTransform(width / 360, 0, 0, -height / 180, width / 2, height / 2);
  draw(pen);
  const pixels = pen.getImageData(0, 0, width, height).data;
  return ([x, y, z]) => {
    const column = Math.min(width - 1, Math.floor((Math.atan2(y, x) / Math.PI + 1) * height));
    const row = Math.min(height - 1, Math.floor((Math.acos(Math.max(-1, Math.min(1, z))) / Math.PI) * height));
    return pixels[4 * (row * width + column) + 3] > 127;
  };
}

/** An azimuthal equidistant view of all the points, with north up. */
class View {
  /** @param {HTMLCanvasElement} canvas @param {Vector[]} points @param {number} spareM */
  constructor(canvas, points, spareM) {
    this.centre = unit(points.reduce((sum, point) => mix(sum, 1, point, 1)));
    this.east = unit(cross([0, 0, 1], this.centre));
    this.north = cross(this.centre, this.east);
    const widest = Math.max(...points.map((point) => metres(point, this.centre)));
    const radiusM = Math.min(Math.PI * EARTH_M, Math.max(600_000, 1.15 * (widest + spareM)));
    this.scale = canvas.height / 2 / (radiusM / EARTH_M);
    this.middle = [canvas.width / 2, canvas.height / 2];
  }

  /** @param {Vector} point @returns {[number, number]} */
  pixel(point) {
    const [x, y] = [dot(point, this.east), dot(point, this.north)];
    const stretch = (this.scale * metres(point, this.centre)) / EARTH_M / (Math.hypot(x, y) || 1);
    return [this.middle[0] + x * stretch, this.middle[1] - y * stretch];
  }

  /** @param {number} column @param {number} row @returns {Vector | null} */
  place(column, row) {
    const [x, y] = [(column - this.middle[0]) / this.scale, (this.middle[1] - row) / this.scale];
    const angle = Math.hypot(x, y);
    const sideways = Math.sin(angle) / (angle || 1);
    return angle > Math.PI ? null : mix(this.centre, Math.cos(angle), mix(this.east, x, this.north, y), sideways);
  }
}

class WorldMap {
  /** @param {HTMLCanvasElement} canvas @param {number[][]} outlines */
  constructor(canvas, outlines) {
    this.canvas = canvas;
    this.pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d", { willReadFrequently: true }));
    const rings = outlines.map((steps) => {
      const ring = [];
      for (let i = 0, lon = 0, lat = 0; i < steps.length; i += 2) {
        ring.push({ lon: (lon += steps[i]) / 20, lat: (lat += steps[i + 1]) / 20 });
      }
      return ring;
    });
    this.rings = rings.map((ring) => [...ring, ring[0]].map(vector));
    this.isLand = sheet((pen) => rings.forEach((ring) => {
      pen.beginPath();
      ring.forEach(({ lon, lat }) => pen.lineTo(lon, lat));
      pen.fill();
    }));
  }

  /**
   * @param {{stops: {disc: Disc, label: string}[], boxes: number[][], areas: Disc[],
   *          reaches: (at: Vector) => boolean, spareM: number}} scene
   */
  draw({ stops, boxes, areas, reaches, spareM }) {
    const points = stops.map((stop) => vector(stop.disc));
    const view = new View(this.canvas, points, spareM);
    const inRegion = sheet((pen) => boxes.forEach(([west, south, east, north]) => {
      const tall = REGION_MARGIN_M / radians(EARTH_M);
      const wide = tall / Math.max(0.05, Math.cos(radians((south + north) / 2)));
      pen.fillRect(west - wide, south - tall, east - west + 2 * wide, north - south + 2 * tall);
    }));
    const discs = areas.map((area) => ({ centre: vector(area), least: Math.cos(area.radius_m / EARTH_M) }));
    this.shade(view, (at) => inRegion(at) || discs.some((disc) => dot(at, disc.centre) >= disc.least), reaches);
    this.stroke(view, this.rings, `rgb(${COLOURS.border})`, 0.6);
    const legs = points.slice(1).map((to, leg) =>
      Array.from({ length: 201 }, (_, step) => unit(mix(points[leg], 1 - step / 200, to, step / 200))));
    this.stroke(view, legs, "#10305a", 2);
    this.mark(stops.map((stop, index) => ({ at: view.pixel(points[index]), label: stop.label })));
  }

  /** @param {View} view @param {(at: Vector) => boolean} forbidden @param {(at: Vector) => boolean} reaches */
  shade(view, forbidden, reaches) {
    const image = this.pen.createImageData(this.canvas.width, this.canvas.height);
    image.data.fill(255);
    for (let pixel = 0; pixel < image.width * image.height; pixel++) {
      const at = view.place(pixel % image.width, Math.floor(pixel / image.width));
      let colour = COLOURS.space;
      if (at && forbidden(at)) colour = reaches(at) ? COLOURS.both : COLOURS.forbidden;
      else if (at) colour = reaches(at) ? COLOURS.reach : this.isLand(at) ? COLOURS.land : COLOURS.sea;
      image.data.set(colour, 4 * pixel);
    }
    this.pen.putImageData(image, 0, 0);
  }

  /** @param {View} view @param {Vector[][]} lines @param {string} colour @param {number} width */
  stroke(view, lines, colour, width) {
    Object.assign(this.pen, { strokeStyle: colour, lineWidth: width });
    this.pen.beginPath();
    for (const line of lines) {
      // Near the antipode, neighbours on Earth are far apart on the map.
      const torn = (/** @type {Vector} */ point) => dot(point, view.centre) < -0.98;
      line.forEach((point, i) => this.pen[i && !torn(point) ? "lineTo" : "moveTo"](...view.pixel(point)));
    }
    this.pen.stroke();
  }

  /** Draws each stop, with its label at the nearest spot that hides no stop and no other label. @param {{at: [number, number], label: string}[]} stops */
  mark(stops) {
    const { pen, canvas } = this;
    Object.assign(pen, { fillStyle: "#10305a", lineJoin: "round", textAlign: "center", textBaseline: "middle", font: "bold 14px sans-serif" });
    const taken = stops.map(({ at: [x, y] }) => ({ x, y, halfWidth: 6, halfHeight: 6 }));
    const labels = stops.map(({ at: [x, y], label }) => {
      const [halfWidth, halfHeight] = [Math.min(pen.measureText(label).width + 6, canvas.width) / 2, 10];
      const column = Math.max(halfWidth, Math.min(canvas.width - halfWidth, x));
      const spots = Array.from({ length: 24 }, (_, step) => ({ x: column, y: y + (step % 2 ? 1 : -1) * 20 * (1 + (step >> 1)), halfWidth, halfHeight }));
      const spot = spots.find((spot) => spot.y >= halfHeight && spot.y <= canvas.height - halfHeight &&
        taken.every((box) => Math.abs(box.x - spot.x) >= box.halfWidth + halfWidth || Math.abs(box.y - spot.y) >= box.halfHeight + halfHeight)) ?? spots[0];
      taken.push(spot);
      Object.assign(pen, { strokeStyle: "#10305a", lineWidth: 1 });
      pen.beginPath();
      pen.moveTo(x, y);
      pen.lineTo(spot.x, spot.y);
      pen.stroke();
      return { label, ...spot };
    });
    Object.assign(pen, { strokeStyle: "#fff", lineWidth: 4 });
    for (const { at } of stops) {
      pen.beginPath();
      pen.arc(...at, 5, 0, 2 * Math.PI);
      pen.stroke();
      pen.fill();
    }
    for (const { label, x, y } of labels) {
      pen.strokeText(label, x, y);
      pen.fillText(label, x, y);
    }
  }
}
