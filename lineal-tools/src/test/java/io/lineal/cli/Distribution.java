package io.lineal.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.net.spi.InetAddressResolverProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.Attributes;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.stream.Stream;

/**
 * A copy of {@code bin/lineal} that runs the test's class path, with {@link
 * BlockingResolverProvider} in place of DNS. In the checkout, the script would start a build.
 */
final class Distribution {
  private final Path binDirectory;

  Distribution(Path root) throws IOException {
    binDirectory = Files.createDirectories(root.resolve("bin"));
    for (String script : List.of("lineal", "common.sh")) {
      Files.copy(Path.of("../bin", script), binDirectory.resolve(script), COPY_ATTRIBUTES);
    }
    writeClassPathJar(Files.createDirectory(root.resolve("lib")).resolve("class-path.jar"));
  }

  private static void writeClassPathJar(Path file) throws IOException {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toUri().toString())
            .collect(joining(" "));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest.getMainAttributes().put(Attributes.Name.CLASS_PATH, classPath);
    try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(file), manifest)) {
      jar.putNextEntry(
          new JarEntry("META-INF/services/" + InetAddressResolverProvider.class.getName()));
      jar.write(BlockingResolverProvider.class.getName().getBytes(UTF_8));
    }
  }

  /** Starts a command, and appends both of its output streams to {@code log}. */
  Process startCommand(String javaOptions, Path log, Object... arguments) throws IOException {
    return createCommand(javaOptions, arguments)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
        .start();
  }

  ProcessBuilder createCommand(String javaOptions, Object... arguments) {
    ProcessBuilder builder =
        new ProcessBuilder(
            Stream.concat(Stream.of(binDirectory.resolve("lineal")), Stream.of(arguments))
                .map(Object::toString)
                .toList());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("LINEAL_JAVA_OPTIONS", javaOptions);
    builder.environment().put("LINEAL_NO_STARTUP_CACHE", "1"); // The JVM caches only jars.
    return builder;
  }
}
