// Runs the tidepool program, as a user would, to make fresh exports.
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const program = process.env.TIDEPOOL_PROGRAM ?? "";

export const repository = fileURLToPath(new URL("../..", import.meta.url));
export const run = promisify(execFile);

/** @param {string} tool @returns {Promise<string | false>} why a test that needs the tool must be skipped */
export async function lacking(tool) {
  if (!program) return "TIDEPOOL_PROGRAM does not name the tidepool program";
  return run(tool, ["--help"]).then(
    () => false,
    (error) => error.code === "ENOENT" && `${tool} is not installed`,
  );
}

/** A folder that holds these files until the test ends. @param {import("node:test").TestContext} t @param {Record<string, string>} files */
export function scratch(t, files = {}) {
  const cwd = mkdtempSync(join(tmpdir(), "replayer-"));
  t.after(() => rmSync(cwd, { recursive: true }));
  for (const [name, text] of Object.entries(files)) writeFileSync(join(cwd, name), text);
  return cwd;
}

/** @param {string} cwd @param {...string} args */
export const tidepool = (cwd, ...args) => run(program, args, { cwd, maxBuffer: Infinity });

/** Runs a job, and returns its export's path and the result that the program printed. @param {string} cwd @param {string} job */
export async function exportJob(cwd, job) {
  const { stdout } = await tidepool(cwd, "run", job, "-o", "export.zip", "--json");
  return { path: join(cwd, "export.zip"), result: JSON.parse(stdout) };
}
