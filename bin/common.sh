# Functions that bin/lineal, bin/test and .ci/run share. Source it; do not run it.
# shellcheck shell=bash

declare -ri REQUIRED_JAVA_VERSION=25

exit_with_error() {
  printf 'lineal: %s\n' "$1" >&2
  exit 1
}

# Sets JAVA_HOME to the first installation of a sufficient version that has the program $1.
find_java_home() {
  local program=$1 candidate path_java
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || path_java=
  for candidate in "${JAVA_HOME:-}" "${path_java%/bin/java}" /usr/lib/jvm/* /opt/java/* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -n $candidate && -x $candidate/bin/$program && -r $candidate/release ]] &&
      [[ $(<"$candidate/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
      ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION)); then
      export JAVA_HOME=$candidate
      return 0
    fi
  done
  return 1
}

require_java() {
  find_java_home "$1" || exit_with_error \
    "found no JDK $REQUIRED_JAVA_VERSION or later with '$1' in JAVA_HOME, PATH or /usr/lib/jvm; install one and set JAVA_HOME"
}

require_build_tools() {
  require_java javac
  command -v mvn >/dev/null || exit_with_error "building needs Maven 3.8 or later, but 'mvn' is not in PATH"
}
