# shellcheck shell=bash
# Sourced by the launchers of a checkout and of the release archive.

options_file=$(dirname "${BASH_SOURCE[0]}")/jvm.options
main_class=io.waveline.cli.Waveline

# Succeeds if the ahead-of-time cache beside JAR was made for it. usage: is_cache_current JAR
is_cache_current() {
  local cache=${1%.jar}.aot
  [[ -f $cache && ! $cache -nt $1 && ! $cache -ot $1 ]]
}

# Records loaded and linked classes in a training run; see journal/decisions/node-start.md. The cache gets the
# jar's modification time. A failure leaves it empty, so that it is not retried on every start.
# usage: create_cache JAVA JAR
create_cache() {
  local java=$1 jar=$2 cache=${2%.jar}.aot
  if ! {
    "$java" "@$options_file" -Xmx1g -cp "$jar:${jar%.jar}-tools.jar" "$main_class" simulate demo --output "$cache.dataset" &&
      "$java" "@$options_file" -Xmx1g -XX:+UseG1GC -XX:TieredStopAtLevel=1 "-XX:AOTCacheOutput=$cache.tmp" \
        -cp "$jar" io.waveline.cli.TrainingRun "$cache.dataset"
  } </dev/null >"$cache.log" 2>&1; then
    echo "waveline: the training run failed, so commands start more slowly; see $cache.log" >&2
    rm -f "$cache.tmp"
  fi
  rm -rf "$cache.dataset"
  touch -r "$jar" "$cache.tmp"
  mv -f "$cache.tmp" "$cache"
}

# Copies this platform's native libraries from JAR to the directory "native" beside it. Otherwise they are
# loaded from the temporary directory, which may be mounted noexec. usage: extract_native_libraries JAR_TOOL JAR
extract_native_libraries() (
  local jar_tool=$1 jar=$2 machine
  machine=$(uname -m)
  rm -rf "${jar%/*}/native"
  mkdir -p "${jar%/*}/native/extracted"
  cd "${jar%/*}/native" || return
  "$jar_tool" --extract --file "$jar" --dir extracted "linux/${machine/x86_64/amd64}/" META-INF/native/
  find extracted \( -name 'libzstd-jni*' -o -name "*_${machine/aarch64/aarch_64}.so" \) -exec mv {} . \;
  rm -r extracted
)

# Replaces this process with Waveline. usage: launch_waveline JAVA JAR [ARGUMENT...]
launch_waveline() {
  local java=$1 jar=$2 cache=${2%.jar}.aot class_path=$2 options user_options
  shift 2
  read -r -a user_options <<<"${WAVELINE_JAVA_OPTIONS:-}"
  options=("@$options_file" "-Djava.library.path=${jar%/*}/native")
  if [[ -s $cache ]] && is_cache_current "$jar"; then
    # Replaying its method profiles would compile more and start later; see journal/decisions/node-start.md.
    options+=("-XX:AOTCache=$cache" -XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining)
    # JDK 25 runs the cache's machine code even on a processor that lacks its instructions.
    options+=(-XX:-AOTAdapterCaching)
  fi
  # The JVM refuses two collectors, so a user's choice replaces this tuning.
  if [[ ! ${WAVELINE_JAVA_OPTIONS:-} =~ -XX:\+Use[A-Za-z0-9]+GC ]]; then
    case ${1:-} in
      # Short pauses, and a heap that grows reluctantly: see journal/decisions/jvm-options.md.
      node | cluster | demo | bench | relay | replay)
        options+=(-XX:+UseG1GC -XX:MaxHeapFreeRatio=100 -XX:GCTimeRatio=4 -XX:MetaspaceSize=128m)
        options+=(-XX:InitialRAMPercentage=0.2 -XX:+UnlockExperimentalVMOptions -XX:G1ExpandByPercentOfAvailable=1)
        # Room for a surge, and fewer marking cycles: see journal/decisions/data-path.md.
        if [[ $1 != relay && $1 != replay ]]; then options+=(-XX:MinHeapFreeRatio=70 -XX:MaxTenuringThreshold=1); fi
        if [[ $1 == node && ${WAVELINE_JAVA_OPTIONS:-} != *-Xm* ]]; then options+=(-XX:InitialHeapSize=512m); fi
        ;;
      # More collector threads would mostly spin, and what survives once lives for a window: see journal/decisions/efficiency.md.
      analyze | doctor | decode)
        options+=(-XX:+UseSerialGC -XX:MaxTenuringThreshold=1 -XX:SurvivorRatio=30 -XX:MaxHeapFreeRatio=100)
        # The nursery grows with the live data, so that it holds the garbage of a window.
        options+=(-XX:InitialRAMPercentage=0.4 -XX:MinHeapFreeRatio=80 -XX:MetaspaceSize=128m)
        if [[ $1 == decode ]]; then
          options+=(-XX:MaxNewSize=32m)
        else
          options+=("@${options_file%/*}/analyze.options")
        fi
        ;;
      *) options+=(-XX:+UseParallelGC -XX:GCTimeRatio=12 -XX:InitialRAMPercentage=0.5) ;;
    esac
  fi
  # The JVM decodes arguments by the locale, and the one of cron and systemd has only ASCII.
  case ${LC_ALL:-${LC_CTYPE:-${LANG:-C}}} in
    C | POSIX) export LC_ALL=C.UTF-8 ;;
  esac
  # Only the tools, and the help that lists them, have the simulator on their class path.
  case ${1:-} in
    demo | simulate | evaluate | bench | -* | '') class_path+=:${jar%.jar}-tools.jar ;;
  esac
  exec "$java" "${options[@]}" ${user_options[@]+"${user_options[@]}"} -cp "$class_path" "$main_class" "$@"
}
