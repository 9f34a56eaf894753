// Runs the program on the files that it is sent, and answers with what that says. See src/page.rs.

/** A browser reads this much at once about as soon as one byte. */
const SPAN_BYTES = 4 << 20;
/** The most that `getRandomValues` fills. */
const RANDOM_BYTES = 65536;

/** @param {MessageEvent<{ program: BufferSource, files: Map<string, Blob> }>} event */
onmessage = async ({ data: { program, files } }) => {
  const reader = new /** @type {any} */ (self).FileReaderSync();
  let span = { path: "", start: 0, bytes: new Uint8Array() };
  /** @type {(at: number, count: number) => Uint8Array<ArrayBuffer>} */
  const memory = (at, count) => new Uint8Array(/** @type {any} */ (instance.exports.memory).buffer, at >>> 0, count);
  /** @type {(at: number, count: number) => string} */
  const text = (at, count) => new TextDecoder("utf-8", { ignoreBOM: true }).decode(memory(at, count));

  const worker = {
    /** @type {(at: number, count: number, offset: number, to: number, room: number) => number} */
    read(at, count, offset, to, room) {
      const path = text(at, count);
      const file = files.get(path);
      if (!file) return -2;
      try {
        if (span.path !== path || offset < span.start || offset >= span.start + span.bytes.length) {
          const part = file.slice(offset, offset + SPAN_BYTES);
          span = { path, start: offset, bytes: new Uint8Array(reader.readAsArrayBuffer(part)) };
        }
      } catch {
        return -1;
      }
      const bytes = span.bytes.subarray(offset - span.start).subarray(0, room);
      memory(to, bytes.length).set(bytes);
      return bytes.length;
    },
    /** @type {(to: number, count: number) => void} */
    random(to, count) {
      for (let done = 0; done < count; done += RANDOM_BYTES) {
        crypto.getRandomValues(memory(to + done, Math.min(count - done, RANDOM_BYTES)));
      }
    },
    /** @type {(at: number, count: number) => void} */
    answer: (at, count) => postMessage(JSON.parse(text(at, count))),
  };
  /** @type {WebAssembly.Instance} */
  let instance;
  try {
    ({ instance } = await WebAssembly.instantiate(program, { worker }));
    /** @type {() => void} */ (instance.exports.check)();
  } catch (why) {
    postMessage({ passes: false, words: "", error: `this browser could not finish the check (${why}); try \`alibi verify\`` });
  }
};
