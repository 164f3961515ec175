# One node per container. This file has not been built or run. From the repository's root:
#   docker build --file deploy/Dockerfile --tag lineal .
#   docker run --network host --volume /etc/lineal:/etc/lineal:ro --volume lineal:/var/lib/lineal \
#     lineal server --config /etc/lineal/lineal.toml --node west-storage-1
FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /source
COPY . .
RUN mvn --quiet --batch-mode --projects lineal-cli --also-make -Dlint.skip -Dmaven.test.skip package \
  && mkdir /opt/lineal \
  && tar --extract --strip-components=1 --directory /opt/lineal \
    --file lineal-cli/target/distribution/lineal-*.tar.gz

FROM eclipse-temurin:25-jre
COPY --from=build /opt/lineal /opt/lineal
RUN useradd --system lineal && install --directory --owner lineal /var/lib/lineal
USER lineal
VOLUME /var/lib/lineal
ENTRYPOINT ["/opt/lineal/bin/lineal"]
CMD ["--help"]
