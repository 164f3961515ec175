# One node per container. No image has been built from this file. From the repository's root:
#   docker build --file deploy/Dockerfile --tag lineal .
#   docker run --network host --volume /etc/lineal:/etc/lineal:ro --volume lineal:/var/lib/lineal \
#     --stop-timeout 30 lineal server --config /etc/lineal/lineal.toml --node west-storage-1
# The keys in /etc/lineal are readable by their owner only, so give them to user ID 10001.
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN mvn --quiet --batch-mode --projects lineal-cli --also-make -Dlint.skip -Dmaven.test.skip package \
  && mkdir /opt/lineal \
  && tar --extract --strip-components=1 --directory /opt/lineal \
    --file lineal-cli/target/distribution/lineal-*.tar.gz

FROM eclipse-temurin:25-jre
COPY --from=build /opt/lineal /opt/lineal
RUN useradd --uid 10001 --no-create-home lineal && install --directory --owner lineal /var/lib/lineal
USER lineal
VOLUME /var/lib/lineal
ENTRYPOINT ["/opt/lineal/bin/lineal"]
CMD ["--help"]
