// The tests of the suite in that folder which apply to a shared cache.
export async function testsOf (suite) {
  const load = async name => (await import(`${suite}/tests/${name}.mjs`)).default
  const groups = [...await load('index'), await load('surrogate-control')]
  return groups.flatMap(group => group.tests).filter(test => !test.browser_only)
}
