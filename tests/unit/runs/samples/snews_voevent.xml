<?xml version="1.0" encoding="UTF-8"?>
<voe:VOEvent xmlns:voe="http://www.ivoa.net/xml/VOEvent/v2.0" version="2.0" role="observation"
    ivorn="ivo://nasa.gsfc.gcn/SNEWS#Event2030-03-04T05:06:07.50_42-1">
  <Who><Date>2030-03-04T05:06:19</Date></Who>
  <What>
    <Param name="Packet_Type" value="149"/>
    <Param name="TrigID" value="42"/>
    <Group name="Trigger_ID">
      <Param name="Test" value="false"/>
      <Param name="Retraction" value="false"/>
    </Group>
  </What>
  <WhereWhen>
    <ObsDataLocation>
      <ObservationLocation>
        <AstroCoords coord_system_id="UTC-FK5-GEO">
          <Time unit="s"><TimeInstant><ISOTime>2030-03-04T05:06:07.50</ISOTime></TimeInstant></Time>
        </AstroCoords>
      </ObservationLocation>
    </ObsDataLocation>
  </WhereWhen>
</voe:VOEvent>
