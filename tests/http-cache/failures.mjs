// Lists the tests that did not pass, with their kinds, and prints the totals on standard error.
import { readFileSync } from 'node:fs'
import { testsOf } from './tests.mjs'

const [suite, resultsFile] = process.argv.slice(2)
const tests = await testsOf(suite)
const results = JSON.parse(readFileSync(resultsFile, 'utf8'))
const passed = test => results[test.id] === true

for (const kind of ['required', 'optimal', 'check']) {
  const ofKind = tests.filter(test => (test.kind ?? 'required') === kind)
  // A check has no right answer, and some turn on how long a pause really took.
  ofKind.filter(test => kind !== 'check' && !passed(test)).forEach(test => console.log(kind, test.id))
  console.error(`${kind}: ${ofKind.filter(passed).length} of ${ofKind.length}`)
}
console.error(`in all: ${tests.filter(passed).length} of ${tests.length}`)
